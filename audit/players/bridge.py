"""Node has no WebTransport. `ws://ADDRESS/HOST:PORT` here is a real WebTransport session with that gate, packet for packet.

It prints its address, and runs until it is killed.
"""

import asyncio
import contextlib

from websockets.asyncio.server import serve

from auditor.links import FAILURES, WebTransport


async def shake_hands(socket, request):
    """The player's socket opens only once the gate's session has."""
    host, port = request.path[1:].split(":")
    socket.packets = asyncio.Queue()
    try:
        socket.gate = await asyncio.wait_for(WebTransport.open(host, int(port), socket.packets.put_nowait), 10)
    except FAILURES:
        return socket.respond(504, "")
    socket.connection_lost_waiter.add_done_callback(lambda _: socket.gate.abort())


async def carry_down(socket):
    with contextlib.suppress(*FAILURES):
        while packet := await socket.packets.get():
            await socket.send(packet)
        await socket.close()


async def carry(socket):
    down, closed = asyncio.create_task(carry_down(socket)), asyncio.create_task(socket.gate.wait_closed())
    closed.add_done_callback(lambda _: socket.packets.put_nowait(None))
    with contextlib.suppress(*FAILURES):
        async for packet in socket:
            await socket.gate.send(packet)
    down.cancel()
    closed.cancel()


async def main():
    async with serve(carry, "127.0.0.1", 0, process_request=shake_hands, compression=None, ping_interval=None, open_timeout=None) as server:
        print("{}:{}".format(*server.sockets[0].getsockname()), flush=True)
        await server.serve_forever()


asyncio.run(main())

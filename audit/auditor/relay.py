"""The wire between two machines: `relay.py FROM=TO ...`. Stopping this process cuts it, and tells nobody."""

import asyncio
import sys


class End(asyncio.Protocol):
    def __init__(self, other=None, target=None):
        self.other, self.target = other, target

    def connection_made(self, transport):
        self.transport = transport
        if self.target:
            transport.pause_reading()
            self.dialling = asyncio.create_task(self.dial())

    async def dial(self):
        try:
            _, self.other = await asyncio.get_running_loop().create_connection(lambda: End(self), *self.target)
            self.transport.resume_reading()
        except OSError:
            self.transport.abort()

    def data_received(self, data):
        if not self.other.transport.is_closing():
            self.other.transport.write(data)

    def pause_writing(self):
        self.other.transport.pause_reading()

    def resume_writing(self):
        self.other.transport.resume_reading()

    def connection_lost(self, _error):
        if self.other:
            self.other.transport.close()


async def main(routes):
    for route in routes:
        near, far = (end.split(":") for end in route.split("="))
        await asyncio.get_running_loop().create_server(lambda far=far: End(target=far), *near)
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:]))

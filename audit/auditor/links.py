"""The two transports. Each gives every packet to `receive`. The gate's certificate is not checked."""

import asyncio
import contextlib
import socket
import ssl

from aioquic.asyncio import QuicConnectionProtocol
from aioquic.h3.connection import H3Connection
from aioquic.h3.events import DatagramReceived, HeadersReceived
from aioquic.h3.exceptions import InvalidConnectionStateError
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from aioquic.quic.events import ConnectionTerminated
from websockets.asyncio.client import connect
from websockets.exceptions import WebSocketException

FAILURES = (OSError, EOFError, TimeoutError, WebSocketException)


def trusting_tls():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


class WebSocket:
    TLS = trusting_tls()

    @classmethod
    async def open(cls, host, port, receive):
        link = cls()
        link.socket = await connect(
            f"wss://{host}:{port}/play", ssl=cls.TLS, compression=None, ping_interval=None, proxy=None, open_timeout=None
        )
        link.closed = False
        link.reader = asyncio.create_task(link.read(receive))
        return link

    async def read(self, receive):
        with contextlib.suppress(*FAILURES):
            async for packet in self.socket:
                receive(packet)
        self.closed = True

    async def send(self, packet):
        await self.socket.send(packet)

    def abort(self):
        self.reader.cancel()
        self.socket.transport.abort()


class WebTransport(QuicConnectionProtocol):
    @classmethod
    async def open(cls, host, port, receive):
        settings = QuicConfiguration(alpn_protocols=["h3"], max_datagram_frame_size=65536, verify_mode=ssl.CERT_NONE)
        link = cls(QuicConnection(configuration=settings))
        link.receive, link.closed, link.accepted = receive, False, asyncio.Event()
        link.http = H3Connection(link._quic, enable_webtransport=True)
        await asyncio.get_running_loop().create_datagram_endpoint(lambda: link, local_addr=("0.0.0.0", 0))
        try:
            link.connect((socket.gethostbyname(host), port))
            link.session = link._quic.get_next_available_stream_id()
            request = {"method": "CONNECT", "scheme": "https", "authority": f"{host}:{port}", "path": "/play"}
            request["protocol"] = "webtransport"
            link.http.send_headers(link.session, [(f":{k}".encode(), v.encode()) for k, v in request.items()])
            link.transmit()
            await link.accepted.wait()
        except BaseException:
            link.abort()
            raise
        return link

    def quic_event_received(self, event):
        self.closed |= isinstance(event, ConnectionTerminated)
        for happening in self.http.handle_event(event):
            if isinstance(happening, HeadersReceived) and (b":status", b"200") in happening.headers:
                self.accepted.set()
            elif isinstance(happening, DatagramReceived) and not self.closed:
                self.receive(happening.data)

    async def send(self, packet):
        try:
            self.http.send_datagram(self.session, packet)
        except InvalidConnectionStateError:
            # The gate has closed it, and the event that says so comes only after the draining period.
            self.closed = True
        self.transmit()

    def abort(self):
        self.closed = True
        self.close()
        self.transmit = lambda: None
        self._transport.abort()

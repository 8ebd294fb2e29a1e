"""Links between servers that a test can cut, hold, slow down or make fail."""

from __future__ import annotations

import asyncio
import contextlib
import ssl
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from random import Random
from typing import Self

HTTP_STARTS = b"GET /", b"PUT /", b"POST /", b"HTTP/1.1 "
BAD_GATEWAY = b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


@dataclass
class Exchange:
    """A request and its answer, as far as they got through."""

    began: float = field(default_factory=time.monotonic)
    ended: float = 0.0
    request: bytes = b""
    answer: bytes = b""


class Link:
    """A TCP proxy to one port on loopback. Cutting it also resets whatever is in flight."""

    # While this is set, a request that starts with it, or with one of them, waits.
    holds: bytes | tuple[bytes, ...] | None = None
    # When a request last waited for that.
    last_held = 0.0
    # A request that has all of these words gets a 502.
    refuses: tuple[bytes, ...] = ()
    # Each HTTP request and answer waits for up to this long.
    latency_s = 0.0
    # The share of them that are lost, for which the caller gets a 502.
    loss = 0.0
    random = Random()
    last_used = 0.0
    # While this is set, it gets all that passes.
    exchanges: list[Exchange] | None = None

    @classmethod
    async def to(cls, port: int, tls: ssl.SSLContext | None = None) -> Self:
        link = cls()
        link.target, link.is_cut, link.streams = port, False, set()
        link.listener = await asyncio.start_server(link.connect, "127.0.0.1", 0, ssl=tls)
        link.address = f"127.0.0.1:{link.listener.sockets[0].getsockname()[1]}"
        link.url = f"{'https' if tls else 'http'}://{link.address}"
        return link

    @classmethod
    def in_background(cls, port: int, tls: ssl.SSLContext | None = None) -> Self:
        """For a test that has no event loop. It lasts as long as the process."""
        loop = asyncio.new_event_loop()
        link = loop.run_until_complete(cls.to(port, tls))
        threading.Thread(target=loop.run_forever, daemon=True).start()
        return link

    def set_cut(self, is_cut: bool) -> None:
        self.is_cut = is_cut
        if is_cut:
            for stream in self.streams:
                stream.transport.abort()

    def cut_from_outside(self) -> None:
        """For a link that runs in the background."""
        self.is_cut = True
        self.listener.get_loop().call_soon_threadsafe(self.set_cut, True)

    async def close(self) -> None:
        self.listener.close()
        self.set_cut(True)
        while self.streams:
            await asyncio.sleep(0.05)

    async def connect(
        self, from_caller: asyncio.StreamReader, to_caller: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), self.tracking(to_caller):
            if not self.is_cut:
                from_server, to_server = await asyncio.open_connection("127.0.0.1", self.target)
                with self.tracking(to_server):
                    ways = (from_caller, to_server), (from_server, to_caller)
                    past = [Exchange()]
                    await asyncio.gather(*(self.pump(*way, to_caller, past) for way in ways))

    @contextlib.contextmanager
    def tracking(self, stream: asyncio.StreamWriter) -> Iterator[None]:
        self.streams.add(stream)
        try:
            yield
        finally:
            self.streams.remove(stream)
            stream.transport.abort()

    async def pump(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        to_caller: asyncio.StreamWriter,
        past: list[Exchange],
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                while (held := self.holds) and data.startswith(held):
                    self.last_held = time.monotonic()
                    await asyncio.sleep(0.02)
                if (
                    self.refuses
                    and writer is not to_caller
                    and all(it in data for it in self.refuses)
                ):
                    to_caller.write(BAD_GATEWAY)
                    return
                if (self.latency_s or self.loss) and data.startswith(HTTP_STARTS):
                    await asyncio.sleep(self.random.uniform(0, self.latency_s))
                    if self.random.random() < self.loss:
                        if not to_caller.is_closing():
                            to_caller.write(BAD_GATEWAY)
                        return
                self.last_used = time.monotonic()
                if self.exchanges is not None:
                    self.record(data, writer is to_caller, past)
                writer.write(data)
                await writer.drain()

    def record(self, data: bytes, is_answer: bool, past: list[Exchange]) -> None:
        if not is_answer and data.startswith(HTTP_STARTS):
            past.append(Exchange())
            self.exchanges.append(past[-1])
        past[-1].ended = self.last_used
        if is_answer:
            past[-1].answer += data
        else:
            past[-1].request += data

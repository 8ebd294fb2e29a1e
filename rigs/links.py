"""Links between servers that a test can cut or hold."""

from __future__ import annotations

import asyncio
import contextlib
import ssl
import threading
from collections.abc import Iterator
from typing import Self


class Link:
    """A TCP proxy to one port on loopback. Cutting it also resets whatever is in flight."""

    # While this is set, a request that starts with it waits.
    holds: bytes | None = None

    @classmethod
    async def to(cls, port: int, tls: ssl.SSLContext | None = None) -> Self:
        link = cls()
        link.target, link.is_cut, link.streams = port, False, set()
        link.listener = await asyncio.start_server(link.connect, "127.0.0.1", 0, ssl=tls)
        link.address = f"127.0.0.1:{link.listener.sockets[0].getsockname()[1]}"
        link.url = f"{'https' if tls else 'http'}://{link.address}"
        return link

    @classmethod
    def in_background(cls, port: int) -> Self:
        """For a test that has no event loop. It lasts as long as the process."""
        loop = asyncio.new_event_loop()
        link = loop.run_until_complete(cls.to(port))
        threading.Thread(target=loop.run_forever, daemon=True).start()
        return link

    def set_cut(self, is_cut: bool) -> None:
        self.is_cut = is_cut
        if is_cut:
            for stream in self.streams:
                stream.transport.abort()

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
                    ways = self.pump(from_caller, to_server), self.pump(from_server, to_caller)
                    await asyncio.gather(*ways)

    @contextlib.contextmanager
    def tracking(self, stream: asyncio.StreamWriter) -> Iterator[None]:
        self.streams.add(stream)
        try:
            yield
        finally:
            self.streams.remove(stream)
            stream.transport.abort()

    async def pump(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                while (held := self.holds) and data.startswith(held):
                    await asyncio.sleep(0.02)
                writer.write(data)
                await writer.drain()

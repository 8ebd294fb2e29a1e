"""Links between servers that a test can cut, and the private CA that vouches for them."""

from __future__ import annotations

import asyncio
import contextlib
import ssl
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import trustme


class Authority:
    """A CA that exists only in `file`, and one certificate from it for 127.0.0.1."""

    def __init__(self, directory: Path) -> None:
        authority = trustme.CA()
        self.file = directory / "ca.pem"
        authority.cert_pem.write_to_path(self.file)
        self.tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        authority.issue_cert("127.0.0.1").configure_cert(self.tls)


class Link:
    """A TCP proxy to one port on loopback. Cutting it also resets whatever is in flight."""

    @classmethod
    async def to(cls, port: int, tls: ssl.SSLContext | None = None) -> Self:
        link = cls()
        link.target, link.is_cut, link.streams = port, False, set()
        link.listener = await asyncio.start_server(link.connect, "127.0.0.1", 0, ssl=tls)
        link.address = f"127.0.0.1:{link.listener.sockets[0].getsockname()[1]}"
        link.url = f"{'https' if tls else 'http'}://{link.address}"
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
        with contextlib.suppress(OSError), self.holding(to_caller):
            if not self.is_cut:
                from_server, to_server = await asyncio.open_connection("127.0.0.1", self.target)
                with self.holding(to_server):
                    await asyncio.gather(pump(from_caller, to_server), pump(from_server, to_caller))

    @contextlib.contextmanager
    def holding(self, stream: asyncio.StreamWriter) -> Iterator[None]:
        self.streams.add(stream)
        try:
            yield
        finally:
            self.streams.remove(stream)
            stream.transport.abort()


async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()

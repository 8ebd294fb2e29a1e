"""The shipped proxies in front of mock sync nodes, whose connections a script can watch, hold and drop.

A script's first argument names the proxies from the clients' side on, such as `nginx,haproxy`. The default is `haproxy`.
"""

import asyncio
import json
import re
import sys
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from promises.cluster import scratch_folder
from rigs.launch import PATIENCE_S, next_address
from rigs.proxies import start_chain

PROXIES = next((it for it in sys.argv[1:] if not it.startswith("-")), "haproxy").split(",")
CLIENT = "/_matrix/client/v3"
# So that a busy machine does not make a mock look hung.
PATIENT = "    timeout check 30s\n"


@dataclass
class Link:
    """One end of a connection."""

    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    async def read(self) -> tuple[list[str], bytes]:
        """The words of a message's first line, and its body."""
        head = (await self.reader.readuntil(b"\r\n\r\n")).decode()
        length = re.search(r"(?im)^content-length: (\d+)", head)
        return head.split("\r\n")[0].split(), await self.reader.readexactly(int(length[1]) if length else 0)

    async def outcome(self) -> tuple[int, bytes]:
        """The status is 0 if no answer came."""
        with suppress(asyncio.IncompleteReadError, OSError):
            words, body = await self.read()
            return int(words[1]), body
        return 0, b""

    def answer(self, status: int) -> None:
        self.writer.write(f"HTTP/1.1 {status} So\r\nContent-Length: 2\r\n\r\n{{}}".encode())

    async def ended(self) -> None:
        with suppress(OSError):
            await self.reader.read()


@dataclass
class Arrival:
    node: str
    path: str
    link: Link


@dataclass
class Chain:
    address: str = field(default_factory=next_address)
    folder: Path = field(default_factory=scratch_folder)
    servers: dict[str, asyncio.Server] = field(default_factory=dict)
    # Requests for a path that ends in `held`. The others get 200 at once.
    arrivals: asyncio.Queue[Arrival] = field(default_factory=asyncio.Queue)
    # These fail their checks.
    stalled: set[str] = field(default_factory=set)
    checks: list[str] = field(default_factory=list)

    async def serve(self, node: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        link = Link(reader, writer)
        with suppress(asyncio.IncompleteReadError, OSError, asyncio.CancelledError):
            while not (path := (await link.read())[0][1]).endswith("held"):
                self.checks += [node] * (path == "/health")
                if self.servers[node].is_serving():
                    link.answer(404 if path == "/shards" else 503 if node in self.stalled else 200)
                else:
                    writer.close()
            self.arrivals.put_nowait(Arrival(node, path, link))

    async def send(self, method: str, path: str, *, is_whole: bool = True) -> Link:
        """Unless it `is_whole`, the body `{}` is left to the caller."""
        link = Link(*await asyncio.open_connection(*self.address.split(":")))
        head = f"{method} {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer hly_7_x\r\nContent-Length: 2\r\n\r\n"
        link.writer.write((head + json.dumps({}) * is_whole).encode())
        return link

    async def ask(self, method: str, path: str) -> tuple[int, bytes]:
        outcome = await (link := await self.send(method, path)).outcome()
        link.writer.close()
        return outcome

    async def until_served(self) -> None:
        """It leaves the proxies with idle connections, as they have on any server that is in use."""
        while {it[0] for it in await asyncio.gather(*(self.ask("GET", f"{CLIENT}/sync") for _ in range(8)))} != {200}:
            await asyncio.sleep(0.1)

    async def repeat_or_outcome(self, client: Link) -> Arrival | tuple[int, bytes]:
        """Whichever comes first: a request at a node, or the end of the client's wait."""
        both = asyncio.create_task(self.arrivals.get()), asyncio.create_task(client.outcome())
        done, waiting = await asyncio.wait(both, return_when=asyncio.FIRST_COMPLETED)
        for task in waiting:
            task.cancel()
        await asyncio.gather(*waiting, return_exceptions=True)
        return (both[0] if both[0] in done else both[1]).result()


@asynccontextmanager
async def chained(count: int = 2) -> AsyncIterator[Chain]:
    chain, nodes = Chain(), {f"sync-{n}": next_address() for n in range(1, count + 1)}
    for name, address in nodes.items():
        chain.servers[name] = await asyncio.start_server(partial(chain.serve, name), *address.split(":"))
    with ExitStack() as running:
        await asyncio.to_thread(start_chain, running, chain.folder, PROXIES, chain.address, nodes, PATIENT)
        async with asyncio.timeout(PATIENCE_S):
            # A node that fails its very first check is down at once.
            while PROXIES != ["nginx"] and min(map(chain.checks.count, nodes)) < 4:
                await asyncio.sleep(0.1)
            await chain.until_served()
            yield chain

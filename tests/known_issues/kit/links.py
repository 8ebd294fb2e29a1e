"""A cluster with a TCP proxy in front of each node, so that the link between two nodes can be cut. It needs Linux and `ss`."""

import asyncio
import os
import re
import subprocess
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import ExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from promises.cluster import launched, planned
from rigs.launch import Cluster, Node, next_address

Link = frozenset[str]


@dataclass
class Links:
    nodes: list[Node]
    broken: set[Link] = field(default_factory=set)
    carried: list[tuple[Node, asyncio.StreamWriter]] = field(default_factory=list)

    def cut(self, node: Node, others: Iterable[Node]) -> None:
        """Closes every connection to these nodes. Those over other links are opened again."""
        self.broken |= {frozenset([node.name, other.name]) for other in others}
        for callee, writer in self.carried:
            if any(callee.name in link for link in self.broken):
                writer.close()

    async def is_broken(self, callee: Node, source: int) -> bool:
        callers = [node for node in self.nodes if frozenset([node.name, callee.name]) in self.broken]
        if not callers:
            return False
        ends = f"( sport = :{source} and dport = :{callee.address.split(':')[1]} )"
        # asyncio hangs for good if its loop ends while it is starting a process, and nodes call until the end.
        listing = await asyncio.to_thread(subprocess.check_output, ["ss", "-Htne", "state", "established", ends], text=True)
        inode = re.search(r"ino:(\d+)", listing)
        return not inode or any(f"socket:[{inode[1]}]" in files_of(node) for node in callers)

    async def carry(self, callee: Node, behind: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, asyncio.CancelledError):
            self.carried.append((callee, writer))
            if await self.is_broken(callee, writer.get_extra_info("peername")[1]):
                await asyncio.sleep(1)
            else:
                answers, calls = await asyncio.open_connection(*behind.split(":"))
                await asyncio.gather(copy(reader, calls), copy(answers, writer))
        writer.close()


def files_of(node: Node) -> Iterator[str]:
    for file in Path(f"/proc/{node.process.pid}/fd").iterdir() if node.process else ():
        with suppress(OSError):
            yield os.readlink(file)


async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()
    writer.close()


@asynccontextmanager
async def proxied(peer: str | None = None, **counts: int) -> AsyncIterator[tuple[Cluster, Links]]:
    """Takes the address of another server, and the number of nodes of each role."""
    cluster = planned(counts, peers={peer: f"http://{peer}"} if peer else {})
    links = Links(list(cluster.nodes.values()))
    with ExitStack() as proxies:
        for node in links.nodes:
            node.listen = next_address()
            proxy = await asyncio.start_server(partial(links.carry, node, node.listen), *node.address.split(":"))
            proxies.callback(proxy.close)
        async with launched(cluster):
            yield cluster, links

"""A cluster with a TCP proxy (links.c, built with `cc`) in front of each node, so that links can be cut one way or both."""

import mmap
import struct
import subprocess
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from promises.cluster import launched, planned
from rigs.launch import Cluster, Node, Process, next_address

HOLD, CLOSE = -1, -2


class Links:
    def __init__(self, folder: Path) -> None:
        self.path = folder / "links.shared"
        self.path.write_bytes(bytes(4 * 64 * 65))
        with self.path.open("r+b") as file:
            self.memory = mmap.mmap(file.fileno(), 0)

    def set(self, senders: Sequence[Node], receivers: Sequence[Node], mode: int = HOLD) -> None:
        """One direction. A positive mode is a delay in ms."""
        for a in senders:
            for b in receivers:
                if a is not b:
                    struct.pack_into("i", self.memory, 4 * (64 + 64 * a.rank + b.rank), mode)

    def cut(self, these: Sequence[Node], those: Sequence[Node], mode: int = HOLD) -> None:
        self.set(these, those, mode)
        self.set(those, these, mode)

    def heal(self) -> None:
        self.memory[256:] = bytes(4 * 64 * 64)


@dataclass(eq=False)
class ProxiedNode(Node):
    rank: int = 0
    links: Links | None = None

    def start(self, **environment: str) -> Process:
        process = super().start(**environment)
        struct.pack_into("i", self.links.memory, 4 * self.rank, process.pid)
        return process


@asynccontextmanager
async def proxied(*, log: int = 3, store: int = 3, relay: int = 0, sync: int = 2) -> AsyncIterator[tuple[Cluster, Links]]:
    cluster = planned({"log": log, "store": store, "relay": relay, "sync": sync})
    links, program = Links(cluster.folder), cluster.folder / "links"
    for rank, node in enumerate(list(cluster.nodes.values())):
        cluster.add(ProxiedNode(node.name, node.roles, listen=next_address(), rank=rank, links=links))
    subprocess.run(["cc", "-O2", "-w", "-pthread", Path(__file__).with_name("links.c"), "-o", program], check=True)
    pairs = [f"{node.address.split(':')[1]}:{node.listen.split(':')[1]}" for node in cluster.nodes.values()]
    with cluster.cleanup:
        Process(cluster.cleanup, [program, links.path, *pairs], cluster.folder / "links.log")
        async with launched(cluster):
            yield cluster, links

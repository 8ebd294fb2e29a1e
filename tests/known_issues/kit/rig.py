"""A cluster with a TCP proxy (links.c, built with `cc`) in front of each node, so that links can be cut one way or both."""

import mmap
import struct
import subprocess
import tempfile
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from promises.cluster import PARTITIONS, Cluster, Node, binary, next_address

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
    listen: str = ""
    rank: int = 0
    links: Links | None = None
    __hash__ = object.__hash__
    __eq__ = object.__eq__

    def start(self) -> None:
        super().start()
        struct.pack_into("i", self.links.memory, 4 * self.rank, self.process.pid)

    def plan_entry(self) -> str:
        return super().plan_entry() + f'listen = "{self.listen}"\n'


@asynccontextmanager
async def proxied(
    *,
    log: int = 3,
    store: int = 3,
    relay: int = 0,
    sync: int = 2,
    mixed: int = 0,
    name: str = "tern.test",
    peers: dict[str, str] | None = None,
) -> AsyncIterator[tuple[Cluster, Links]]:
    """Yields the cluster and its links. `mixed` nodes are log, store and sync at once."""
    with tempfile.TemporaryDirectory(prefix="record-") as scratch:
        folder = Path(scratch)
        links = Links(folder)
        counts = {"log": log, "store": store, "relay": relay, "sync": sync}
        wanted = [(f"{role}-{n + 1}", [role]) for role, many in counts.items() for n in range(many)]
        wanted += [(f"node-{n + 1}", ["log", "store", "sync"]) for n in range(mixed)]
        nodes = [ProxiedNode(it, roles, folder, listen=next_address(), rank=rank, links=links) for rank, (it, roles) in enumerate(wanted)]
        cluster = Cluster(name, folder, {node.name: node for node in nodes})
        for node in cluster.with_role("sync"):
            node.client_listen = next_address()
        plan = f'server_name = "{name}"\npartitions = {PARTITIONS}\n'
        plan += "[clients]\nopen_registration = true\nrate_limits = false\n[federation.peers]\n"
        plan += "".join(f'"{peer}" = "{url}"\n' for peer, url in (peers or {}).items())
        (folder / "plan.toml").write_text(plan + "".join(node.plan_entry() for node in nodes))
        command = [binary(), "cluster", "plan", str(folder / "plan.toml"), "--out", str(folder / "config")]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        source = Path(__file__).with_name("links.c")
        subprocess.run(["cc", "-O2", "-w", "-pthread", source, "-o", folder / "links"], check=True)
        pairs = [f"{node.address.split(':')[1]}:{node.listen.split(':')[1]}" for node in nodes]
        proxy = subprocess.Popen([folder / "links", links.path, *pairs])
        try:
            for node in nodes:
                node.start()
            await cluster.in_order()
            yield cluster, links
        finally:
            for node in nodes:
                node.kill()
            proxy.kill()
            proxy.wait()

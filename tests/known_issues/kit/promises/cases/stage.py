"""What the cases share: chiefly, putting rooms and users on either side of an outage."""

from dataclasses import dataclass
from itertools import count
from typing import Self

import aiohttp
from rigs.launch import Cluster, Group, Node

from ..client import Device
from ..cluster import partition_of

Session = aiohttp.ClientSession
_names = (f"n{number}" for number in count())


@dataclass
class Outage:
    """Stores whose loss stops some partitions, but not all. Two take a majority, and three leave none to read from."""

    cluster: Cluster
    stores: list[Node]
    groups: dict[str, Group]

    @classmethod
    async def plan(cls, cluster: Cluster, stores: int = 2) -> Self:
        groups = await cluster.groups()
        return cls(cluster, [cluster.nodes[name] for name in sorted(groups["0"].replicas)[:stores]], groups)

    def hits(self, owner: str) -> bool:
        return len({store.name for store in self.stores} & self.groups[str(partition_of(owner))].replicas) >= 2

    def begin(self) -> None:
        for store in self.stores:
            store.kill()

    async def end(self) -> None:
        for store in self.stores:
            store.start()
        await self.cluster.in_order()

    def spared_name(self, sigil: str, server: str) -> str:
        return next(name for name in _names if not self.hits(f"{sigil}{name}:{server}"))

    async def spared_user(self, session: Session) -> Device:
        return await Device.register(session, self.cluster.urls[0], self.spared_name("@", self.cluster.name))

    async def room(self, *, hit: bool, member: Device, encrypted: bool = False) -> str:
        """A room that `member` is in. Someone else makes it, so that the misses are not theirs."""
        maker = await self.spared_user(member.session)
        while self.hits(room := await maker.create_room(encrypted=encrypted)) != hit:
            pass
        await member.must("POST", f"/join/{room}", {})
        return room

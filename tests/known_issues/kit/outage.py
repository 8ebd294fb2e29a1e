"""What the scripts on containment share: six stores in two trios, so that one trio's partitions can be stopped."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from itertools import count
from typing import Any, Self

from aiohttp import ClientSession, web
from forkcheck import pdu
from forkcheck.common import escape
from promises.client import Device, eventually, open_session
from promises.cluster import partition_of, running
from promises.peer import Peer
from rigs.launch import Cluster

_numbers = count()


async def soon(holds: Callable[[], object], seconds: float) -> float | None:
    """How long it took to hold, or None."""
    began = time.monotonic()
    while not holds():
        if time.monotonic() - began > seconds:
            return None
        await asyncio.sleep(0.02)
    return round(time.monotonic() - began, 2)


async def say(device: Device, room: str) -> str:
    path = f"/rooms/{escape(room)}/send/m.room.message/t{next(_numbers)}"
    return (await device.must("PUT", path, {"msgtype": "m.text", "body": "hello"}))["event_id"]


@dataclass
class Neighbour(Peer):
    got: set = field(default_factory=set)

    async def receive(self, request: web.Request) -> web.Response:
        body = await request.json()
        self.got |= {pdu.event_id(it, 11) for it in body.get("pdus", [])}
        self.edus += body.get("edus", [])
        return web.json_response({"pdus": {}})


class Stage:
    """`doomed` are the partitions of `trio`, and all others are healthy. `spared` is an owner that must be on a healthy one."""

    async def divide(self, cluster: Cluster, session: ClientSession, spared: Iterable[Any]) -> Self:
        self.cluster, self.session = cluster, session
        groups = {int(name): it.replicas for name, it in (await cluster.groups()).items() if name != "log"}
        self.trio = [it for it in cluster.with_role("store") if it.name not in groups[partition_of(spared)]]
        self.doomed = {n for n, replicas in groups.items() if replicas & {it.name for it in self.trio}}
        if len(set(groups.values())) != 2:
            raise RuntimeError(f"the stores are not in two trios: {groups}")
        return self

    def is_doomed(self, owner: str) -> bool:
        return partition_of(owner) in self.doomed

    def name(self, pattern: str = "@u{}:tern.test", doomed: bool = False) -> str:
        return next(it for n in _numbers if self.is_doomed(it := pattern.format(n)) == doomed)

    async def user(self, doomed: bool = False) -> Device:
        return await Device.register(self.session, self.cluster.urls[0], self.name(doomed=doomed)[1:].split(":")[0])

    async def room(self, owner: str, *members: Any, doomed: bool = False, **options: Any) -> str:
        """A stranger draws it and hands it to `owner`, who so has no room on any other partition."""
        maker = self.maker = getattr(self, "maker", None) or await self.user()
        options = {"power_level_content_override": {"users": {maker.user: 100, owner.user: 100}}} | options
        while self.is_doomed(room := await maker.create_room(**options)) != doomed:
            pass
        for device in (owner, *members):
            await device.must("POST", f"/join/{escape(room)}", {})
        await maker.must("POST", f"/rooms/{escape(room)}/leave", {})
        return room

    async def strike(self, stores: int = 2) -> None:
        for store in self.trio[:stores]:
            store.kill()
        await asyncio.sleep(5)

    async def heal(self) -> None:
        for store in self.trio:
            store.process or store.start()
        await self.cluster.in_order()

    async def force_log(self) -> None:
        """All log nodes crash, and the cluster goes on without the last."""
        nodes = self.cluster.with_role("log")
        for node in nodes:
            node.kill()
        for node in nodes[:-1]:
            node.start()

        async def is_forced() -> bool:
            return (await self.cluster.admin("force-recovery", "--accept-lost-writes"))[0] == 0

        assert await eventually(is_forced, 60, 1), "recovery was not forced"

    async def crash_workers(self) -> None:
        """Together, so that none can lend another what it knew. Returns once they are healthy."""
        workers = self.cluster.with_role("sync")
        for worker in workers:
            worker.kill()
        for worker in workers:
            worker.start()
        await self.cluster.listening(60)
        await self.restart_workers()

    async def restart_workers(self) -> None:
        """In turn, with SIGTERM."""
        for worker in self.cluster.with_role("sync"):
            await asyncio.to_thread(worker.stop)
            worker.start()
            for _ in range(300):
                await asyncio.sleep(0.1)
                try:
                    async with self.session.get(worker.url + "/health") as reply:
                        if reply.status == 200:
                            break
                except OSError:
                    pass
            else:
                raise RuntimeError(f"{worker.name} did not get healthy")


@asynccontextmanager
async def staged(spared: str = "@servers:halyard.invalid", **options: Any) -> AsyncIterator[Stage]:
    async with open_session() as session, running(store=6, **options) as cluster:
        yield await Stage().divide(cluster, session, spared)

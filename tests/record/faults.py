"""The faults and the operator's procedures. Each ends with every node started."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from promises.client import Device
from rig import CLOSE, HOLD
from rigs.launch import Node, Process, binary

from clients import World
from load import Load


@dataclass
class Faults:
    world: World
    load: Load
    previous: str | None
    # Records what every device holds. The gate must be closed.
    checkpoint: Callable[[], Awaitable[None]]

    def __post_init__(self) -> None:
        self.stage, self.cluster, self.dice = self.world.stage, self.world.stage.cluster, self.world.dice

    def pick(self, role: str) -> Node:
        return self.dice.choice(self.cluster.with_role(role))

    def zone(self) -> list[Node]:
        zone = self.dice.choice("abc")
        return [node for node in self.cluster.nodes.values() if node.zone == zone]

    async def leader(self, of_log: bool) -> Node:
        groups = await self.cluster.groups()
        leaders = [it.leader for name, it in groups.items() if it.leader and (name == "log") == of_log]
        return self.cluster.nodes[self.dice.choice(leaders)]

    async def hurt(self, nodes: Sequence[Node], how: str, seconds: float) -> None:
        self.stage.recorder.note("hurt", nodes=[it.name for it in nodes], how=how, seconds=seconds)
        if how == "cut":
            self.stage.links.cut(
                nodes, [it for it in self.cluster.nodes.values() if it not in nodes], self.dice.choice([HOLD, HOLD, CLOSE])
            )
        for node in nodes:
            {"kill": node.kill, "pause": node.pause, "cut": lambda: None}[how]()
        await asyncio.sleep(seconds)
        for node in nodes:
            {"kill": node.start, "pause": node.resume, "cut": self.stage.links.heal}[how]()

    async def operate(self, *words: str) -> str:
        """Repeats a command that is refused for now."""
        for _ in range(60):
            code, output = await self.cluster.admin(*words)
            if code == 0:
                self.stage.recorder.note("admin", words=words, output=output)
                return output
            await asyncio.sleep(1)
        raise RuntimeError(f"admin {words}: {output}")

    async def roll(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            self.stage.recorder.note("hurt", nodes=[node.name], how="stop")
            await self.cluster.stop(node.name)
            node.start()
            await self.cluster.in_order()

    async def calm(self) -> None:
        await asyncio.sleep(5)

    async def kill_sync(self) -> None:
        await self.hurt([self.pick("sync")], "kill", self.dice.uniform(0.1, 6))

    async def pause_sync(self) -> None:
        await self.hurt([self.pick("sync")], "pause", self.dice.uniform(1, 7))

    async def cut_sync(self) -> None:
        await self.hurt([self.pick("sync")], "cut", self.dice.uniform(2, 7))

    async def kill_log_leader(self) -> None:
        await self.hurt([await self.leader(True)], "kill", 4)

    async def kill_store_leader(self) -> None:
        await self.hurt([await self.leader(False)], "kill", 4)

    async def pause_leader(self) -> None:
        await self.hurt([await self.leader(self.dice.random() < 0.5)], "pause", 4)

    async def kill_relay(self) -> None:
        await self.hurt([self.pick("relay")], "kill", 3)

    async def kill_zone(self) -> None:
        await self.hurt(self.zone(), "kill", 7)

    async def pause_zone(self) -> None:
        await self.hurt(self.zone(), "pause", 7)

    async def cut_zone(self) -> None:
        await self.hurt(self.zone(), "cut", 7)

    async def kill_all(self) -> None:
        await self.hurt(list(self.cluster.nodes.values()), "kill", 1)

    async def crowd(self) -> None:
        """Everything restarts, and hundreds of old tokens await one sync node, which then holds messages back and reads in batches."""
        readers, node = self.world.readers, self.pick("sync")
        for reader in readers:
            reader.task.cancel()
        await asyncio.gather(*(reader.advance(0, keeps=True) for reader in readers))
        await asyncio.sleep(3)
        self.stage.recorder.note("hurt", nodes=list(self.cluster.nodes), how="kill")
        self.cluster.kill()
        # Nobody is served without the stores, so the crowd gathers.
        stores = [it.name for it in self.cluster.with_role("store")]
        self.cluster.start(*(name for name in self.cluster.nodes if name not in stores))
        returns = asyncio.gather(*(reader.replay_at(node.url) for reader in readers * 20))
        await asyncio.sleep(4)
        self.cluster.start(*stores)
        await returns

    async def chase(self) -> None:
        """Sync nodes fail one after another, so that standbys are taken while they are cold, or have just taken over."""
        for _ in range(7):
            await self.hurt(self.dice.sample(self.cluster.with_role("sync"), self.dice.choice([1, 1, 2])), *self.some_harm())
            await asyncio.sleep(self.dice.uniform(0, 2))

    def some_harm(self) -> tuple[str, float]:
        return self.dice.choice(["kill", "pause", "cut"]), self.dice.uniform(0.2, 3.5)

    async def lag(self) -> None:
        """Single links are slow or silent, so that nodes' views drift apart."""
        nodes = list(self.cluster.nodes.values())
        for _ in range(8):
            for node in nodes:
                self.stage.links.set([node], [it for it in nodes if self.dice.random() < 0.15], self.dice.choice([HOLD, CLOSE, 40, 150]))
            await asyncio.sleep(self.dice.uniform(0.5, 1.5))
            self.stage.links.heal()

    async def outage(self) -> None:
        """The push gateway and the other homeserver are down while nodes fail."""
        self.stage.peer.is_down = True
        await asyncio.sleep(2)
        await self.hurt([self.pick("sync"), self.pick("store")], "kill", 4)
        self.stage.peer.is_down = False

    async def rolling_restart(self) -> None:
        await self.roll([*self.cluster.with_role("sync"), await self.leader(True), self.pick("store"), self.pick("relay")])

    async def drain(self) -> None:
        names = [self.pick("sync").name, self.dice.choice(["store-1", "store-4"])]
        for name in names:
            await self.operate("drain", name)
        await asyncio.sleep(self.dice.uniform(0, 3))
        await self.hurt([self.pick("sync")], *self.some_harm())
        await self.cluster.in_order()
        for name in names:
            await self.operate("undrain", name)

    async def split(self) -> None:
        await self.operate("split", "--to", str(len(await self.cluster.groups()) + 2))
        await asyncio.sleep(self.dice.uniform(0, 2))
        await self.hurt([self.pick("sync"), self.pick("store")], *self.some_harm())

    async def old_disk(self) -> None:
        node = self.pick(self.dice.choice(["store", "log"]))
        for change in node.copy_disk, self.dice.choice([node.roll_back, node.wipe]):
            await self.cluster.in_order()
            node.kill()
            await asyncio.to_thread(change)
            node.start()
            await asyncio.sleep(2)

    async def flood(self, at_once: int, seconds: float, only_room: str = "") -> None:
        async def share(rooms: list[tuple[str, Device]]) -> None:
            targets = {it.token: only_room or room for room, it in rooms}
            orders = {"url": self.stage.url, "seconds": seconds, "at_once": at_once, "rooms": targets}
            program = [sys.executable, "-B", Path(__file__).with_name("flood.py")]
            process = await asyncio.create_subprocess_exec(*program, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            self.stage.recorder.file.write((await process.communicate(json.dumps(orders).encode()))[0].decode())

        await asyncio.gather(*(share(list(self.world.flooders.items())[n::3]) for n in range(3)))

    async def rush(self) -> None:
        """A zone fails while the cluster is busy enough to gather its work."""
        flood = asyncio.create_task(self.flood(8, 12))
        await asyncio.sleep(5)
        await self.hurt(self.zone(), *self.some_harm())
        await flood

    async def overload(self, only_room: str = "") -> None:
        """The stores and sync nodes share one core with eight busy loops while they are flooded, and one sync node dies."""
        cores, nodes = sorted(os.sched_getaffinity(0)), self.cluster.with_role("store") + self.cluster.with_role("sync")

        def confine(processes: list[Process], to: list[int]) -> None:
            for process in processes:
                subprocess.run(["taskset", "-apc", ",".join(map(str, to)), str(process.pid)], capture_output=True, check=False)

        with ExitStack() as busy:
            loops = [Process(busy, ["sh", "-c", "while :; do :; done"], self.cluster.folder / "loops.log") for _ in range(8)]
            confine(loops + [it.process for it in nodes], [self.dice.choice(cores)])
            flood = asyncio.create_task(self.flood(250, 18, only_room))
            await asyncio.sleep(12)
            await self.hurt([self.pick("sync")], "kill", 3)
            await flood
        confine([it.process for it in nodes], cores)

    async def overload_one_room(self) -> None:
        """More is under way than one room may have, so some of it is refused."""
        await self.overload(next(iter(self.world.flooders)))

    async def no_disk_went_back(self) -> None:
        """Every node loses power, and one store stays away."""
        lost = self.pick("store")
        self.cluster.kill()
        self.cluster.start(*(name for name in self.cluster.nodes if name != lost.name))
        await self.operate("no-disk-went-back")
        async with self.world.gate.closed():
            await self.checkpoint()
        await asyncio.sleep(3)
        lost.start()

    async def force(self) -> None:
        """The log and the stores lose power, and a zone's stay away. The sync nodes run on, with all that they hold."""
        lost, began = [it.name for it in self.zone() if it.name in self.cluster.keepers], time.time()
        self.cluster.kill(*self.cluster.keepers)
        self.cluster.start(*(name for name in self.cluster.keepers if name not in lost))
        await asyncio.sleep(3)
        await self.operate("force-recovery", "--accept-lost-writes")
        self.stage.recorder.note("break", began=began, kept_until=None)
        await asyncio.sleep(3)
        await self.hurt([self.pick("sync")], "kill", 2)
        self.cluster.revive()

    async def restore(self) -> None:
        shutil.rmtree(backup := self.cluster.folder / "backup", ignore_errors=True)
        kept_until = time.time()
        await self.operate("backup", str(backup))
        lost_from = time.time()
        await asyncio.sleep(4)
        async with self.world.gate.closed():
            await self.checkpoint()
            began = time.time()
            await self.cluster.restore(backup)
            self.stage.recorder.note("break", began=began, kept_until=kept_until, lost_from=lost_from)
            self.load.said.clear()
        await asyncio.sleep(2)
        await self.hurt([self.pick("sync")], "kill", 2)

    async def roll_back(self) -> None:
        """All disks go back to copies, under sync nodes that run on and remember what came later."""
        keepers, kept_until = self.cluster.keepers, time.time()
        self.cluster.kill(*keepers)
        await asyncio.to_thread(self.cluster.copy_disks, *keepers)
        lost_from = time.time()
        self.cluster.start(*keepers)
        await self.cluster.in_order()
        await asyncio.sleep(4)
        async with self.world.gate.closed():
            await self.checkpoint()
            began = time.time()
            self.cluster.kill(*keepers)
            self.cluster.roll_back(*keepers)
            self.cluster.start(*keepers)
            if (await self.cluster.admin("status", "--wait", "8"))[0]:
                await self.operate("force-recovery", "--accept-lost-writes")
            self.stage.recorder.note("break", began=began, kept_until=kept_until, lost_from=lost_from)
            self.load.said.clear()
        await asyncio.sleep(3)
        self.cluster.revive()

    async def change_release(self, program: str, share: slice) -> None:
        self.cluster.program = program
        nodes = sorted(self.cluster.nodes.values(), key=lambda node: node.name[::-1])
        for node in nodes[share]:
            node.program = program
        await self.roll(nodes[share])

    async def upgrade_half(self) -> None:
        await self.change_release(binary(), slice(0, None, 2))

    async def upgrade_rest(self) -> None:
        await self.change_release(binary(), slice(1, None, 2))

    async def go_back(self) -> None:
        await self.change_release(self.previous, slice(None, None, -1))

    async def finalize(self) -> None:
        await self.operate("finalize")
        await self.hurt([self.pick("sync")], "kill", 2)
        await self.cluster.in_order()

    async def turn_features_on(self) -> None:
        self.stage.plan(with_features=True)
        await self.roll(self.cluster.with_role("sync"))
        await self.load.prepare_features()

"""Forcing keeps what the disks hold, and an operator who follows the status ends with a cluster that serves.

1. By `--seed`, there is a relay or none, and partitions are split, stores drained, disks filled, grants made and backups restored.
   All disks are copied between steps.
2. Some nodes go back to some of the copies, the log's disks may be lost, and a store may stay down.
3. Recovery is forced if the status asks for it. The first run may be killed.
4. A refusal must be needed and leave the log unsealed. Then the store is started, and after another refusal the newest disks.
5. Each user must have all that every copy of their rows held, and must be able to write, also after one more split.

With --control no disk goes back.
"""
# Also: --seed 2
# Also: --seed 3

import argparse
import asyncio
import random
import re
import time
from contextlib import suppress
from typing import Any

from histories import Disks, Moment
from ops import CONTROL, Site, bodies, run, say, sites
from recovering import LOGS, copy_running, fill, free, launch_with_quotas, populate, state_of, status, supervise, until

FORCE = ("force-recovery", "--accept-lost-writes")
PATIENCE_S = 90
# Nodes that start together wait for each other for a moment.
HESITATION_S = 6
ADDED = re.compile(r'group=(\S+) change=AddNodes\(\{(\d+): Member \{ name: "(.+?)"')


class BrokenError(Exception):
    pass


class Story:
    def __init__(self, site: Site, seed: int) -> None:
        self.site, self.random = site, random.Random(seed)
        self.stores = [f"store-{number + 1}" for number in range(self.random.choice([3, 4, 6, 6]))]
        self.moments: list[Moment] = []
        self.parents: list[int] = []
        self.restores = 0
        self.people: Any = []
        self.ages: dict[str, int] = {}
        self.dead: str | None = None
        self.added: set[tuple[str, str, str]] = set()
        self.advice = ""

    async def begin(self) -> None:
        self.site.partitions = self.random.choice([1, 2, 2, 3])
        relays = self.random.choice([[], ["relay-1"]])
        await launch_with_quotas(self.site, [*LOGS, *self.stores, *relays, "sync-1"], [*LOGS, *self.stores])
        self.people = await populate(self.site, 16)
        await self.note_moment()

    async def holders(self) -> dict[str, set[str]]:
        await self.site.in_order()
        report = await status(self.site)
        return await self.holders() if report["problems"] else {group["name"]: set(group["replicas"]) for group in report["groups"]}

    async def note_moment(self) -> None:
        site, number = self.site, len(self.moments)
        copied, holders = None, await self.holders()
        while copied != holders:
            await asyncio.gather(*(say(user, room, f"moment {number}") for user, room in self.people))
            copy_running(site, *site.keepers)
            copied, holders = holders, await self.holders()
        print(f"moment {number}:", {group: sorted(nodes) for group, nodes in holders.items()})
        added = {it for node in site.keepers for it in ADDED.findall(site.log(node))} - self.added
        self.added |= added
        self.moments.append(Moment(holders, [*self.parents], self.restores, {(group, node) for group, _, node in added}))
        for node in site.keepers:
            (site.folder / node / "copy").rename(site.folder / node / f"moment-{number}")

    async def split(self) -> None:
        self.parents.append(self.random.randrange(self.site.partitions + len(self.parents)))
        print("parents:", self.parents)
        await self.site.must("split", f"partition-{self.parents[-1]}")

    async def drain(self) -> None:
        store = self.random.choice(self.stores)
        await self.site.must("drain", store)
        await self.site.in_order()
        await self.site.must("undrain", store)

    async def grant(self) -> None:
        dead, restarted = self.random.sample(sorted(self.moments[-1].holders["partition-0"]), 2)
        self.site.kill(dead, restarted)
        self.site.start(restarted)
        if not await until(self.site, lambda it: it["groups"][1]["replicas"][restarted]["phase"] == "ready", PATIENCE_S):
            raise BrokenError(f"{restarted} does not go on without {dead}")
        self.site.start(dead)

    async def split_on_full_disks(self) -> None:
        full = self.random.choice([LOGS, self.random.sample(self.stores, 2)])
        await self.split()
        fill(self.site, *full)
        await until(self.site, lambda it: all(state_of(it, node) == "disk-full" for node in full), PATIENCE_S)
        free(self.site, *full)

    async def restore(self) -> None:
        self.restores += 1
        backup = self.site.folder / f"backup-{self.restores}"
        await self.site.must("backup", backup)
        await self.site.restore(backup)

    async def live(self) -> None:
        steps = [self.split] * 5 + [self.grant, self.split_on_full_disks, self.restore] + [self.drain] * 2 * (len(self.stores) > 3)
        for step in self.random.choices(steps, k=self.random.randint(2, 5)):
            print(step.__name__)
            await step()
            await self.note_moment()

    def go_back(self) -> None:
        site, choice, now = self.site, self.random.choice, len(self.moments) - 1
        trio = sorted(choice([*self.moments[now].holders.values()][1:]))
        some = self.random.sample(site.keepers, self.random.randint(1, len(self.stores)))
        usual, log = self.random.randrange(now), choice(["kept", "old", "lost"])
        old = {node: choice([usual] * 5 + [self.random.randrange(now)]) for node in choice([trio, trio, trio[:2], self.stores, some, some])}
        old |= dict.fromkeys(LOGS * (log == "old"), self.random.randrange(now))
        old, lost = ({}, []) if CONTROL else (old, LOGS * (log == "lost"))
        self.ages = {node: old.get(node, now) for node in site.keepers if node not in lost}
        self.dead = choice([None, None, choice(self.stores)])
        restarted = choice([[*site.nodes], [*old, *lost]])
        print(f"back: {old}, lost: {lost}, dead: {self.dead}, restarted: {restarted}")
        for node in {*restarted, self.dead} - {None}:
            site.kill(node)
        for node in {*old, *lost}:
            site.data(node).rename(site.folder / node / "newest")
            if node not in lost:
                (site.folder / node / f"moment-{old[node]}").rename(site.data(node))
        for node in {*restarted} - {self.dead}:
            site.start(node)

    def disks(self) -> Disks:
        return Disks(self.moments, {node: age for node, age in self.ages.items() if node != self.dead})

    async def asks_for_forcing(self) -> bool:
        """False once all is in order, but for the store that is down."""
        began = calm = time.monotonic()
        while time.monotonic() < began + PATIENCE_S:
            await asyncio.sleep(0.5)
            code, said = await self.site.admin("status")
            problems = [line for line in said.splitlines() if line.startswith("- ")]
            excuses = (f"{self.dead} is down", "short of a ready replica", "moving", f"waiting for {self.dead}:") if self.dead else ()
            if not any(words in said for words in ("history is lost", "force-recovery", "would be refused", "run it again")):
                calm = time.monotonic()
                if code == 0 and calm > began + HESITATION_S * bool(self.dead) and all(it[2:].startswith(excuses) for it in problems):
                    return False
            elif time.monotonic() > calm + HESITATION_S:
                print(said)
                self.advice = said
                return True
        raise BrokenError("the cluster does not come to order, and the status has no advice")

    async def follow_status(self) -> bool:
        """False if forcing is rightly refused."""
        if not await self.asks_for_forcing():
            return True
        if self.random.random() < 0.4:
            command = await self.site.spawn_admin(*FORCE)
            await asyncio.sleep(self.random.uniform(0.1, 2))
            with suppress(ProcessLookupError):
                command.kill()
            print("killed:", await command.communicate())
            if not await self.asks_for_forcing():
                return True
        code, said = await self.site.admin(*FORCE)
        print("forcing:", said)
        if code == 0 and "would be refused" in self.advice:
            raise BrokenError("the status said that forcing would be refused, and it was not")
        if code == 0 or "nothing to force" in said:
            was_starting = code != 0 and "history is lost" not in self.advice and "is starting" in self.advice
            # Nodes that were left behind take turns to set their databases aside.
            for _ in range(PATIENCE_S // HESITATION_S // 3):
                if not await self.asks_for_forcing():
                    return True
            if was_starting and "history is lost" in self.advice:
                # The first advice was about a log that was only slow to start, and had yet to find this out.
                return await self.follow_status()
            raise BrokenError(f"the status still asks for forcing after: {said}")
        advice = await self.site.must("status")
        if "new epoch" in said or "pause" in said or "run it again" in advice:
            raise BrokenError(f"forcing began and did not finish: {said}")
        if "would be refused" not in advice and (await self.site.admin(FORCE[0]))[1] == said:
            raise BrokenError(f"the status does not say that forcing is refused: {said}")
        # Enough for some to be in every partition.
        owners = [*map(str, range(2000))] + [None] * (LOGS[0] in self.ages)
        if self.disks().are_of_one_history() and all(map(self.disks().has_majority, owners)):
            raise BrokenError(f"every group has a majority, and forcing says: {said}")
        return False

    def start_dead_store(self) -> None:
        if self.dead:
            print("starting", self.dead)
            self.site.start(self.dead)
            self.dead = None

    def return_newest_disks(self) -> None:
        print("the newest disks return")
        self.site.kill()
        for newest in self.site.folder.glob("*/newest"):
            self.site.wipe(newest.parent.name)
            newest.rename(self.site.data(newest.parent.name))
        self.ages = dict.fromkeys(self.site.keepers, len(self.moments) - 1)
        self.site.start()

    async def repair(self) -> Disks:
        """Returns the disks with which the cluster went on."""
        for remedy in (lambda: None, self.start_dead_store, self.return_newest_disks):
            remedy()
            if await self.follow_status():
                return self.disks()
        raise BrokenError("forcing is refused on the newest disks")

    async def judge(self, disks: Disks) -> None:
        for user, room in self.people:
            if min(disks.kept_until(user.user), disks.kept_until(room)) >= 0:
                try:
                    held = await bodies(user, room)
                    await say(user, room, "later")
                except RuntimeError as refusal:
                    raise BrokenError(f"{user.user} is not served: {refusal}") from refusal
                if lost := {f"moment {number}" for number in range(disks.kept_until(room) + 1)} - {*held}:
                    raise BrokenError(f"{self.moments[-1].group_of(room)} has lost {sorted(lost)}")

    async def recover(self) -> None:
        disks = await self.repair()
        await self.judge(disks)
        self.start_dead_store()
        if not await self.follow_status():
            raise BrokenError("the store that returned stops the cluster")
        await self.site.must("split", "partition-0")
        if await self.asks_for_forcing():
            raise BrokenError("the next split stops the cluster")
        await self.judge(disks)


async def main() -> list[str]:
    parser = argparse.ArgumentParser()
    parser.add_argument("--seed", type=int, default=1)
    async with sites() as (site,):
        story = Story(site, parser.parse_known_args()[0].seed)
        await story.begin()
        await story.live()
        story.go_back()
        supervisor = asyncio.create_task(supervise(site, 3600))
        try:
            await story.recover()
        except BrokenError as fault:
            print((await site.admin("status"))[1])
            return [str(fault).strip()]
        finally:
            supervisor.cancel()
        return [f"{node} panicked" for node in site.nodes if "panicked" in site.log(node)]


run(main)

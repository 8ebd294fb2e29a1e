"""Records what clients send and get back while a cluster fails, and judges that record. See README.md."""

import argparse
import asyncio
import os
import shutil
import sys
import tempfile
import time
import traceback
from pathlib import Path
from random import Random

from forkcheck.common import escape

import judges
import lies
from clients import Reader, World
from faults import Faults
from load import DEHYDRATED, Load
from reading import Record
from stage import Recorder, open_session, staged

SINGLE = "kill_sync pause_sync cut_sync kill_log_leader kill_store_leader pause_leader kill_relay"
PLAYS = {
    "nodes": f"calm {SINGLE} rolling_restart kill_zone pause_zone cut_zone",
    "storms": "chase lag outage drain split old_disk rush long_absence overload overload_one_room kill_all crowd chase",
    "recoveries": "no_disk_went_back force chase restore kill_sync split roll_back pause_sync",
    "lies": "calm rush restore kill_sync",
    "upgrade": "upgrade_half chase upgrade_rest kill_zone go_back upgrade_half upgrade_rest finalize turn_features_on chase",
}


class Play:
    def __init__(self, world: World, load: Load, group: asyncio.TaskGroup) -> None:
        self.world, self.load, self.group, self.checkpoints = world, load, group, 0

    def start_readers(self) -> None:
        for reader in self.world.readers:
            reader.task = self.group.create_task(reader.follow())

    async def settle(self) -> None:
        stage = self.world.stage
        for _ in range(30):
            for node in stage.cluster.nodes.values():
                if (code := node.exit_code()) is not None:
                    stage.recorder.note("crash", node=node.name, code=code)
                    node.restart()
            code, output = await stage.cluster.admin("status", "--wait", "4")
            if code == 0:
                return
        raise RuntimeError(f"not in order two minutes after the fault:\n{output}")

    async def checkpoint(self, is_last: bool = False) -> None:
        """With the writers still, records each room's state and history, and each device's view by three routes."""
        self.checkpoints += 1
        world, owner, labels = self.world, self.world.users[0], {"checkpoint": self.checkpoints}

        async def states() -> None:
            await asyncio.gather(*(world.get("state", owner, f"/rooms/{escape(it)}/state", room=it, **labels) for it in world.rooms))

        async def views(reader: Reader) -> None:
            reader.task.cancel()
            if reader.sleeps and not is_last and world.dice.random() < 0.8:
                return
            await reader.advance(0, is_last=is_last, **labels)
            await reader.sync("first", (None, None), **labels)
            if reader.kept:
                await reader.sync("replay", reader.kept, **labels)

        await states()
        await asyncio.gather(*(world.read_history(owner, room, **labels) for room in world.rooms))
        await asyncio.gather(*map(views, world.readers))
        if world.stage.has_features:
            await self.read_features(labels)
        await states()
        self.start_readers()

    async def read_features(self, labels: dict[str, int]) -> None:
        world, device, start, pages = self.world, self.world.dice.choice(self.world.users), "", []
        for room in world.steady:
            body = {"search_categories": {"room_events": {"search_term": "common", "filter": {"rooms": [room]}}}}
            await world.insist("count", device, "POST", "/search", body, room=room, **labels)
        while not pages or start:
            pages.append(await world.get("setup", device, f"/notifications?only=highlight&limit=100{start}"))
            start = f"&from={escape(token)}" if (token := pages[-1].get("next_token")) else ""
        world.stage.recorder.note("highlights", user=device.user, listed=[it for page in pages for it in page["notifications"]], **labels)
        began, events, page = time.time(), [], {"next_batch": ""}
        while page.get("next_batch") is not None:
            page = await world.get("setup", world.users[9], f"{DEHYDRATED}/DRY/events?from={escape(page['next_batch'])}")
            events += page["events"]
        world.stage.recorder.note("dehydrated", began=began, events=events)

    async def run(self, names: list[str], previous: str | None) -> None:
        world, recorder = self.world, self.world.stage.recorder
        await asyncio.gather(*(reader.advance(0) for reader in world.readers))
        self.start_readers()
        writers = [self.group.create_task(self.load.repeat(*it)) for it in self.load.steps()]
        faults = Faults(world, self.load, previous, self.checkpoint)
        for name in names:
            await asyncio.sleep(3)
            began = time.time()
            await getattr(faults, name)()
            await self.settle()
            await asyncio.sleep(2)
            recorder.note("fault", began=began, name=name)
            print(f"{began:.0f} {name} took {time.time() - began:.0f} s", flush=True)
            async with world.gate.closed():
                await self.checkpoint()
        async with world.gate.closed():
            # Pushes, transactions and presence are not ordered with acknowledgements.
            await asyncio.sleep(20)
            await self.checkpoint(is_last=True)
            await asyncio.gather(*(world.read_history(device, room) for room, device in world.flooders.items()))
            recorder.note("end")
            for task in writers + [reader.task for reader in world.readers]:
                task.cancel()


async def record(folder: Path, names: list[str], seed: int, proxies: list[str]) -> None:
    previous = os.environ["LAST_RELEASE"] if "finalize" in names else None
    with (folder / "record.jsonl").open("w") as file:
        async with open_session() as session, staged(folder, Recorder(file), previous, proxies) as stage:
            load = Load(world := World(stage, Random(seed)))
            await load.populate(session)
            if stage.has_features:
                await load.prepare_features()
            async with asyncio.TaskGroup() as group:
                await Play(world, load, group).run(names, previous)


def judge(folder: Path, is_timed: bool, with_lies: bool) -> bool:
    read = Record.read(folder / "record.jsonl")
    verdict = judges.judge(read, is_timed)
    print(verdict, flush=True)
    return verdict.holds() and (not with_lies or lies.are_caught(read))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plays", nargs="*", help=f"{', '.join(PLAYS)}, or faults with commas between them; every play by default")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--proxies", default="haproxy", help="of nginx, haproxy and haproxy-oldest, with a comma between them")
    parser.add_argument("--timed", action="store_true", help="also judge the time bounds, which needs a quiet machine")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge the record that a play left there")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs even if every promise held")
    options = parser.parse_args()
    if options.judge:
        return int(not judge(options.judge, options.timed, "lies" in options.plays))
    failed = []
    for play in options.plays or PLAYS:
        folder = Path(tempfile.mkdtemp(prefix="record-"))
        print(f"== {play}, seed {options.seed}, in {folder}", flush=True)
        try:
            asyncio.run(record(folder, PLAYS.get(play, play).replace(",", " ").split(), options.seed, options.proxies.split(",")))
        except Exception:
            traceback.print_exc()
        if not judge(folder, options.timed, play == "lies"):
            failed.append(play)
        elif not options.keep:
            shutil.rmtree(folder)
    print(f"FAILED: {' '.join(failed)}" if failed else "HOLDS")
    return int(bool(failed))


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Prints what a backup, a rebuild and the archive cost live writes, and how long each takes.

Three stores have one core each. The log, a sync node and this script share the other cores.

    bench/copies.py target/release/halyard
"""

import argparse
import asyncio
import base64
import itertools
import os
import shutil
import tempfile
import time
import uuid
from collections.abc import Awaitable
from contextlib import ExitStack
from pathlib import Path

from commit_cost import nanoseconds_by_thread
from cores import all_cores, pinned
from rigs.launch import Node, start_planned
from sliding import V3, Connection

STORES, PARTITIONS, ROOMS = 3, 3, 64
OLD_MESSAGE_BYTES, LIVE_MESSAGE_BYTES = 6000, 735
WRITES_A_SECOND, QUIET_S = 400, 15
SETTINGS = f"""server_name = "halyard.test"
partitions = {PARTITIONS}
clients = {{ open_registration = true, rate_limits = false }}
"""


class Site:
    def __init__(self, binary: Path, folder: Path, stack: ExitStack) -> None:
        self.binary, self.folder = binary, folder
        cores = all_cores()
        self.nodes = [Node(f"store-{n}", ["store"], pinned([cores[n]])) for n in range(STORES)]
        self.nodes.append(Node("front", ["log", "sync"], pinned(cores[STORES:])))
        self.idle: list[Connection] = []
        self.rooms: list[str] = []
        self.token = ""
        self.processes = start_planned(stack, binary, folder, self.nodes, SETTINGS)
        os.sched_setaffinity(0, cores[STORES:])

    def stop(self, number: int) -> None:
        self.processes[number].terminate()
        self.processes[number].wait()

    def wipe(self, number: int) -> None:
        self.nodes[number].wipe()

    def start(self, number: int, **environment: str) -> None:
        self.processes[number] = self.nodes[number].start(**environment)

    async def admin(self, *arguments: str | Path) -> None:
        config = self.nodes[0].config
        command = [self.binary, "admin", "--config", config, *arguments]
        process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.DEVNULL)
        assert await process.wait() == 0, arguments

    async def call(self, method: str, path: str, **body: object) -> dict:
        url = self.nodes[-1].url
        connection = self.idle.pop() if self.idle else Connection(url)
        connection.token = self.token
        answer = await connection.call(method, V3 + path, body)
        self.idle.append(connection)
        return answer

    async def say(self, number: int, length: int) -> None:
        body = base64.b64encode(os.urandom(length * 3 // 4)).decode()
        path = f"/rooms/{self.rooms[number % ROOMS]}/send/m.room.message/{uuid.uuid4().hex}"
        await self.call("PUT", path, msgtype="m.text", body=body)

    async def fill(self, messages: int) -> None:
        account = {"username": "ann", "password": uuid.uuid4().hex}
        answer = await self.call("POST", "/register", **account, auth={"type": "m.login.dummy"})
        self.token = answer["access_token"]
        self.rooms = [(await self.call("POST", "/createRoom"))["room_id"] for _ in range(ROOMS)]

        async def fill_room(room: int) -> None:
            for _ in range(messages // ROOMS):
                await self.say(room, OLD_MESSAGE_BYTES)

        await asyncio.gather(*map(fill_room, range(ROOMS)))

    async def measure(self, name: str, work: Awaitable[None]) -> None:
        """Each write is timed from when it was due."""

        async def write(number: int, due: float) -> float:
            await self.say(number, LIVE_MESSAGE_BYTES)
            return time.monotonic() - due

        stores = [process.pid for process in self.processes[:STORES]]
        working, writes = asyncio.ensure_future(work), []
        began, used = time.monotonic(), nanoseconds_by_thread(stores)
        for number in itertools.takewhile(lambda _: not working.done(), itertools.count()):
            due = began + number / WRITES_A_SECOND
            await asyncio.sleep(due - time.monotonic())
            writes.append(asyncio.create_task(write(number, due)))
        await working
        seconds, used = time.monotonic() - began, nanoseconds_by_thread(stores) - used
        times = sorted(await asyncio.gather(*writes))
        p50, p99 = (1000 * times[int(share * len(times))] for share in (0.5, 0.99))
        print(f"{name:10} {seconds:5.1f} s, p50 {p50:5.1f} ms, p99 {p99:5.1f} ms, ", end="")
        print(f"the stores' CPU {used.total() / len(times) / 1000:.0f} µs a write", flush=True)

    async def until_healthy(self, number: int) -> None:
        while not await asyncio.to_thread(self.nodes[number].is_healthy):
            await asyncio.sleep(0.25)


async def play(site: Site, messages: int, has_archive: bool) -> None:
    await site.fill(messages)
    await asyncio.sleep(QUIET_S)
    await site.measure("nothing", asyncio.sleep(QUIET_S))
    await site.measure("backup", site.admin("backup", backup := site.folder / "backup"))
    print(f"It has {sum(file.stat().st_size for file in backup.iterdir()) >> 20} MiB.")
    shutil.rmtree(backup)
    site.stop(STORES - 1)
    site.wipe(STORES - 1)
    site.start(STORES - 1)
    await site.measure("rebuild", site.until_healthy(STORES - 1))
    await site.admin("status", "--wait", "600")
    await site.measure("nothing", asyncio.sleep(QUIET_S))
    if not has_archive:
        return

    archive, numbers = site.folder / "archive", range(len(site.nodes))
    for number in numbers:
        site.stop(number)
        site.start(number, HALYARD__ARCHIVE__FOLDER=str(archive))
        await site.until_healthy(number)
    site.idle.clear()
    await site.measure("no folder", asyncio.sleep(QUIET_S))
    archive.mkdir()

    async def until_whole() -> None:
        while not any(archive.glob("span-*/cuts/*-whole-*")):
            await asyncio.sleep(0.25)

    await site.measure("bases", until_whole())
    await site.measure("archiving", asyncio.sleep(QUIET_S))
    for number in numbers:
        site.stop(number)
    site.wipe(0)
    began = time.monotonic()
    await site.admin("restore", "--archive", archive)
    print(f"One store is restored in {time.monotonic() - began:.1f} s.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server", type=Path, help="a release build of halyard")
    parser.add_argument("--messages", type=int, default=50_000, help="of 6 KB, to begin with")
    parser.add_argument("--no-archive", action="store_true", help="for a build that has none")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        site = Site(arguments.server, Path(folder), stack)
        asyncio.run(play(site, arguments.messages, not arguments.no_archive))


if __name__ == "__main__":
    main()

"""Starts Halyard and Synapse on loopback, each able to reach only the peers that it is given."""

from __future__ import annotations

import asyncio
import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Self

import aiohttp

from rigs.launch import PATIENCE_S, Command, Port, Process, start_whole
from rigs.links import Link
from rigs.synapse import Authority, start_synapse

HALYARD = Path(os.environ["HALYARD"])

# Those that differ most come first, so that a few seeds cover much.
ROOM_VERSIONS = [10, 11, 12, 1, 3, 8, 6, 9, 2, 5, 7, 4]


def version_of(seed: int) -> int:
    return ROOM_VERSIONS[seed % len(ROOM_VERSIONS)]


class Server:
    """Holds its port from the start, so that links can be made before it runs."""

    def __init__(self, world: World) -> None:
        self.world, self.name = world, None
        self.listen = Port()
        self.port, self.url = self.listen.number, self.listen.url
        world.cleanup.enter_context(self.listen.reserved)
        self.directory = world.directory / f"{type(self).__name__.lower()}-{self.port}"
        self.directory.mkdir()

    def spawn(self, command: Command) -> Process:
        return Process(self.world.cleanup, command, self.directory / "log")

    def __str__(self) -> str:
        return f"{type(self).__name__} {self.name}"


class Halyard(Server):
    async def start(
        self, form: str, peers: dict[str, str], *options: str | Path, **environment: str
    ) -> None:
        where = {"name": self.name, "port": self.listen, "data": self.directory / "data"}
        how = {"peers": peers, "options": options, **environment}
        self.launch = partial(start_whole, self.world.cleanup, HALYARD, form, **where, **how)
        self.process = await asyncio.to_thread(self.launch)

    async def crash(self) -> None:
        """Kills a `serve`, and starts it again."""
        assert self.process.poll() is None, f"{self} has ended by itself"
        self.process.kill()
        await asyncio.to_thread(self.process.wait)
        self.process = await asyncio.to_thread(self.launch)


class Synapse(Server):
    async def start(self, peers: dict[str, str], authority: Authority, **more: object) -> None:
        database = str(self.directory / "synapse.db") if self.world.in_memory else ":memory:"
        self.database = self.world.cleanup.enter_context(
            contextlib.closing(sqlite3.connect(database))
        )
        self.database.execute("PRAGMA journal_mode = WAL")
        where = {"name": self.name, "port": self.listen, "directory": self.directory}
        settings = {"database": {"name": "sqlite3", "args": {"database": database}}}
        how = {"peers": peers, "authority": authority, **settings, **more}
        self.process = await asyncio.to_thread(start_synapse, self.world.cleanup, **where, **how)
        self.peers = {name: f"https://{name}" for name in peers}

    async def move(self) -> tuple[Halyard, str]:
        """Stops it, and returns the Halyard that it has moved into, with the import's report."""
        self.process.terminate()
        await asyncio.to_thread(self.process.wait)
        self.database.close()
        successor = Halyard(self.world)
        successor.name = self.name
        await successor.start("serve", self.peers, "--federation-ca", self.world.authority.file)
        command = [HALYARD, "admin", "--dir", successor.directory / "data", "import-synapse"]
        command += [self.directory / "homeserver.yaml", "--last"]
        run = await asyncio.to_thread(subprocess.run, command, stdout=subprocess.PIPE, text=True)
        assert run.returncode == 0, run.stdout
        return successor, run.stdout

    async def verdict(self, event: str) -> str:
        """Waits for it, since Synapse answers a transaction before it has judged the events."""
        query = "SELECT 1 FROM federation_inbound_events_staging WHERE event_id = ?"
        async with asyncio.timeout(PATIENCE_S):
            while self.database.execute(query, [event]).fetchall():
                await asyncio.sleep(0.005)
        query = """SELECT rejection_reason, json_extract(internal_metadata, '$.soft_failed')
            FROM events JOIN event_json USING (event_id) WHERE event_id = ?"""
        for is_rejected, is_soft_failed in self.database.execute(query, [event]).fetchall():
            return "rejected" if is_rejected else "soft-failed" if is_soft_failed else "accepted"
        return "dropped"


class World:
    """Owns a test's processes and files. The files are kept if the test fails."""

    def __init__(self, in_memory: bool = False) -> None:
        """With files `in_memory`, Synapse's database can be one, for the test to read."""
        self.in_memory = in_memory

    async def __aenter__(self) -> Self:
        parent = "/dev/shm" if self.in_memory and Path("/dev/shm").is_dir() else None
        self.directory = Path(tempfile.mkdtemp(prefix="halyard-interop-", dir=parent))
        self.authority = Authority(self.directory)
        self.cleanup, self.links = contextlib.ExitStack(), []
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        return self

    async def __aexit__(self, failure: object, *_: object) -> None:
        await asyncio.gather(*(link.close() for link in self.links))
        await self.http.close()
        self.cleanup.close()
        if failure:
            print(f"The servers' logs and data are in {self.directory}", file=sys.stderr)
        else:
            shutil.rmtree(self.directory)

    async def halyard_and_synapse(
        self, others: Sequence[str] = (), presence: bool = False
    ) -> tuple[Halyard, Synapse]:
        """Each is named after the TLS proxy in front of it, so that no name needs DNS."""
        authority, halyard, synapse = self.authority, Halyard(self), Synapse(self)
        self.links = [await Link.to(server.port, authority.tls) for server in (halyard, synapse)]
        halyard.name, synapse.name = (link.address for link in self.links)
        peers = {name: f"https://{name}" for name in [synapse.name, *others]}
        keys = {"HALYARD__CLIENTS__PRESENCE": "true"} if presence else {}
        await halyard.start("cluster", peers, "--federation-ca", authority.file, **keys)
        await synapse.start([halyard.name, *others], authority, presence={"enabled": presence})
        return halyard, synapse

    def set_cut(self, is_cut: bool) -> None:
        for link in self.links:
            link.set_cut(is_cut)

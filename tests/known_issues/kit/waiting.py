"""What the scripts on waits share: many accounts, timed requests, and the holders of a user's shard."""

import asyncio
import json
import time
from collections.abc import Awaitable, Iterable

from aiohttp import ClientSession
from promises.client import Device, Reply, request
from rigs.launch import Cluster


async def imported(session: ClientSession, cluster: Cluster, users: Iterable[str]) -> list[Device]:
    """One device for each new account, by its whole id."""
    users = list(users)
    listing = "".join(json.dumps({"user": it, "devices": ["D"]}) + "\n" for it in users)
    rows = (line.split("\t") for line in (await cluster.must("accounts", "import", "-", stdin=listing.encode())).splitlines())
    made = {row[0]: Device(session, cluster.urls[0], *row) for row in rows if len(row) == 3}
    return [made[it] for it in users]


def numbered(count: int, pattern: str = "@u{}:tern.test") -> list[str]:
    return [pattern.format(n) for n in range(count)]


async def timed(call: Awaitable[Reply], after: float = 0) -> tuple[float, int]:
    """Its seconds and its status."""
    await asyncio.sleep(after)
    began = time.monotonic()
    status = (await call).status
    return round(time.monotonic() - began, 1), status


def held_up(what: str, outcomes: Iterable[tuple[float, int]], seconds: float = 3) -> str | None:
    late = [it for it in outcomes if it[0] > seconds or it[1] != 200]
    return f"{what} took, in seconds and with their statuses: {late}" if late else None


async def shards_by_node(session: ClientSession, url: str) -> list[tuple[str, list[str]]]:
    """A shard's owner is the last that lists it."""
    lines = (await request(session, "GET", url + "/shards")).ok("/shards").splitlines()[1:]
    return [(words[0], words[1:]) for words in map(str.split, lines)]


async def owners(session: ClientSession, url: str) -> dict[str, str]:
    return {shard: node for node, shards in await shards_by_node(session, url) for shard in shards}


def shard_of(device: Device) -> str:
    return device.token.split("_")[1]

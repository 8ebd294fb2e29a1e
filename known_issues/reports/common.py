"""What the scripts of this folder share."""

import asyncio
import sys
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Any

import aiohttp
from forkcheck.common import escape
from promises.client import Device, eventually, open_session, request
from promises.cluster import Cluster, running

CONTROL = "--control" in sys.argv[1:]


class CannotTell(Exception):
    """The script did not get as far as the thing that it judges."""


def run(case: Callable[[aiohttp.ClientSession], Awaitable[str | None]]) -> None:
    """`case` returns what is wrong, or None. Exits 1, 0, or 2 if it cannot tell."""

    async def play() -> str | None:
        async with open_session() as session:
            return await case(session)

    try:
        wrong = asyncio.run(play())
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        print(f"CANNOT TELL: {error}")
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "HOLDS")
    sys.exit(1 if wrong else 0)


async def healthy(session: aiohttp.ClientSession, cluster: Cluster) -> str:
    """The URL of the first worker, once that can serve."""

    async def is_healthy() -> bool:
        return (await request(session, "GET", cluster.urls[0] + "/health")).status == 200

    if not await eventually(is_healthy, 60):
        raise CannotTell("the worker did not become healthy")
    return cluster.urls[0]


@asynccontextmanager
async def ann_and_bob(session: aiohttp.ClientSession, **options: Any) -> AsyncIterator[tuple[Device, Device]]:
    """Two users of a new cluster, which has one node of the log, one store and one worker."""
    async with running(log=1, store=1, sync=1, **options) as cluster:
        url = await healthy(session, cluster)
        yield await Device.register(session, url, "ann"), await Device.register(session, url, "bob")


async def join(device: Device, room: str) -> None:
    await device.must("POST", f"/rooms/{escape(room)}/join", {})


async def upgrade(device: Device, room: str, version: str) -> str:
    reply = await device.must("POST", f"/rooms/{escape(room)}/upgrade", {"new_version": version})
    return str(reply["replacement_room"])

"""What these scripts share: a verdict, and messages whose acknowledgements are remembered."""

import asyncio
import base64
import os
import sys
import traceback
from collections.abc import Awaitable, Callable

from aiohttp import ClientSession
from promises.client import Device, eventually, request
from rigs.launch import Cluster, Node

CONTROL = "--control" in sys.argv


def run(case: Callable[[], Awaitable[str | None]]) -> None:
    """`case` returns what went wrong, or `None`. An exception means that it could not tell."""
    try:
        fault = asyncio.run(case())
    except Exception:
        traceback.print_exc()
        print("CANNOT TELL")
        sys.exit(2)
    print(f"BUG: {fault}" if fault else "HOLDS")
    sys.exit(1 if fault else 0)


async def first_user(session: ClientSession, cluster: Cluster, name: str = "ann") -> Device:
    """Waits for the workers, which may listen a moment after the status is in order."""
    for url in cluster.urls:
        await healthy(session, url)
    return await Device.register(session, cluster.urls[0], name)


async def healthy(session: ClientSession, url: str, seconds: float = 20) -> bool:
    async def answers() -> bool:
        return (await request(session, "GET", url + "/health", patience=2)).status == 200

    return await eventually(answers, seconds)


def verdict(main: Callable[[], Awaitable[tuple[bool, str]]]) -> None:
    """`main` gives (whether the bug shows, what was seen)."""

    async def case() -> str | None:
        shows, seen = await main()
        print(seen)
        return str(seen) if shows else None

    run(case)


def first(pattern: str, is_good: Callable[[str], bool]) -> str:
    """The first of the numbered names that suits."""
    return next(name for n in range(10_000) if is_good(name := pattern.format(n)))


async def two_stores_of(cluster: Cluster, partition: int) -> tuple[list[Node], set[int]]:
    """Two stores that hold a partition, and all partitions that have no majority without them."""
    groups = await cluster.groups()
    pair = set(sorted(groups[str(partition)].replicas)[:2])
    return [cluster.nodes[name] for name in pair], {int(n) for n, it in groups.items() if pair <= it.replicas}


def noise(size: int) -> str:
    """Text that does not compress."""
    return base64.b64encode(os.urandom(size))[:size].decode()


async def send(device: Device, room: str, names: list[str], size: int = 0) -> None:
    for name in names:
        await device.must("PUT", f"/rooms/{room}/send/m.room.message/{name}", {"body": name, "pad": noise(size)})


async def problems(cluster: Cluster, seconds: int) -> list[str]:
    """What `status` still complains of after so long."""
    code, _ = await cluster.admin("status", "--wait", str(seconds))
    return [] if code == 0 else (await cluster.status())["problems"]

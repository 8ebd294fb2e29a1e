"""What the scripts of this folder share: verdicts, a push gateway, and a look at nodes that ended by themselves."""

import asyncio
import re
import sys
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Any

from promises import cluster as clusters
from promises.client import eventually, open_session, request
from rigs.launch import Cluster

CONTROL = "--control" in sys.argv


@asynccontextmanager
async def running(**options: Any) -> AsyncIterator[Cluster]:
    """The kit's cluster, once each sync node is healthy."""
    async with clusters.running(**options) as cluster:
        if not await healthy(cluster):
            raise RuntimeError(f"the sync nodes did not come up; ended: {dead(cluster)}")
        yield cluster


async def healthy(cluster: Cluster, seconds: float = 30) -> bool:
    async with open_session() as session:

        async def all_serve() -> bool:
            return all([(await request(session, "GET", url + "/health", patience=2)).status == 200 for url in cluster.urls])

        return await eventually(all_serve, seconds)


def last_words(cluster: Cluster, name: str) -> str:
    text = (cluster.folder / f"{name}.log").read_text(errors="replace")
    found = re.findall(r"panicked at [^\n]*\n[^\n]*|[^\n]*overflowed its stack|memory allocation of[^\n]*", text)
    words = re.sub(r"(?<= )/\S*/(?=[\w.-]+/src/)", "", found[-1]).replace("\n", " ")[:260] if found else "no panic logged"
    return f"{name} ended with {cluster.nodes[name].exit_code()}: {words}"


def dead(cluster: Cluster) -> list[str]:
    return [node.name for node in cluster.nodes.values() if node.exit_code() is not None]


def resident_mib(cluster: Cluster, name: str, field: str = "VmHWM") -> int:
    process = cluster.nodes[name].process
    try:
        with open(f"/proc/{process.pid}/status") as status:
            return next(int(line.split()[1]) >> 10 for line in status if line.startswith(field))
    except (OSError, StopIteration, AttributeError):
        return 0


def run(case: Callable[[], Awaitable[str | None]], seconds: float = 240) -> None:
    """`case` returns what went wrong, or None."""
    try:
        fault = asyncio.run(asyncio.wait_for(case(), seconds))
    except Exception as error:
        traceback.print_exc()
        print(f"CANNOT TELL: {error!r}")
        sys.exit(2)
    print(f"BUG: {fault}" if fault else "HOLDS")
    sys.exit(1 if fault else 0)

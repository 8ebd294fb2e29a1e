"""A cluster of two partitions, of which one sheds writes: its stores share a core with other work, and crowds write to both."""

import asyncio
import os
import random
import subprocess
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

import promises.cluster
from cases import CONTROL
from promises.cluster import running
from rigs.launch import Cluster

CPUS, WORKERS = sorted(os.sched_getaffinity(0)), 4
promises.cluster.PARTITIONS = 2


@asynccontextmanager
async def two_partitions(**options: Any) -> AsyncIterator[Cluster]:
    if len(CPUS) < 3:
        raise RuntimeError("this needs 3 CPUs")
    async with running(store=6, sync=WORKERS, **options) as cluster:
        yield cluster


async def each_once(cluster: Cluster, people: Any, request_of: Any) -> None:
    """Each sends one request during the overload, and gets a `status` and an `answer`. The control has the slow stores but no crowds."""
    crowds, hogs = [], []
    try:
        for name in "" if CONTROL else "xyz":
            command = [sys.executable, "-B", Path(__file__).with_name("crowd.py"), name, "600", "6", "1", "0", *cluster.urls]
            crowds.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        for crowd in crowds:
            await asyncio.to_thread(crowd.stdout.readline)
        slow = [cluster.nodes[it].process.pid for it in (await cluster.groups())["0"].replicas]
        for pid in [os.getpid(), *(it.pid for it in crowds), *(it.process.pid for it in cluster.nodes.values())]:
            subprocess.run(
                ["taskset", "-apc", ",".join(map(str, CPUS[:1] if pid in slow else CPUS[1:3])), str(pid)], check=False, capture_output=True
            )
        # The kernel may share a core out by session, and the eight would then count as one.
        hog = ["taskset", "-c", str(CPUS[0]), sys.executable, "-c", f"import os\nwhile os.getppid() == {os.getpid()}: pass"]
        hogs += [subprocess.Popen(hog, start_new_session=True) for _ in range(8)]

        async def act(it: Any) -> None:
            await asyncio.sleep(random.uniform(2, 30))
            it.status, it.answer = await it.call(*request_of(it))

        await asyncio.gather(*map(act, people))
    finally:
        for process in crowds + hogs:
            process.kill()
            process.wait()
    if not CONTROL and (refused := sum(it.status != 200 for it in people)) < 40:
        raise RuntimeError(f"only {refused} were refused, so there was no real overload")
    await asyncio.sleep(15)

"""One request does not take a node's memory (docs/limits.md, "Load").

Eve searches once. Her filter names a room on each of 64 partitions, and has 100,000 `not_senders`, which makes a body of 700 KB.
She must be answered, and the node must grow by less than 250 MiB. With `--ignored` she ignores 60,000 users instead, and searches twice.
With `--control` the filter names one room.
"""

# Also: --ignored

import asyncio
import re
import sys
from pathlib import Path

import xxhash
from cases import CONTROL, run
from crowd import Wire, enrol, several
from promises.cluster import launched, scratch_folder
from rigs.launch import Cluster

PARTITIONS, MOST_MIB, IGNORES = 64, 250, "--ignored" in sys.argv


async def case() -> str | None:
    cluster = Cluster(scratch_folder(), partitions=PARTITIONS)
    cluster.add("node-1")
    async with launched(cluster):
        (node,), rooms = cluster.nodes.values(), {}
        eve = await enrol(node.url, "eve")
        while len(rooms) < (1 if CONTROL else PARTITIONS):
            room = (await eve.must("POST", "/createRoom", {}))["room_id"]
            rooms[(xxhash.xxh3_64_intdigest(room.encode()) >> 32) % PARTITIONS] = room
        if IGNORES:
            listed = {"ignored_users": {f"@{n}:b": {} for n in range(60_000)}}
            await eve.must("PUT", f"/user/{eve.user}/account_data/m.ignored_user_list", listed)
        criteria = {"search_term": "a", "filter": {"rooms": list(rooms.values()), "not_senders": ["@a:b"] * (0 if IGNORES else 100_000)}}

        def peak_mib() -> int:
            return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[0]) // 1024

        async def search(_: int) -> None:
            await Wire(node.url, eve.token).must("POST", "/search", {"search_categories": {"room_events": criteria}})

        before = peak_mib()
        await asyncio.wait_for(several(range(1 + IGNORES), search), 300)
        print(seen := f"the node grew from {before} to {peak_mib()} MiB")
        return seen if peak_mib() - before > MOST_MIB else None


run(case)

"""Requests that wait for a dead partition leave others the node's memory for bodies, and its places for searches for people.

A member of a dead partition's room searches for people, and must be told that the answer lacks some. Then 60 users of that partition
each upload 900 KB. Most must be turned away while the first still wait. With `--control` no store is killed.
"""

import asyncio

from cases import CONTROL, run
from forkcheck.common import escape
from outage import staged
from promises.cluster import partition_of
from waiting import imported, numbered


async def case() -> str | None:
    async with staged(log=1, sync=1) as stage:
        ann = await stage.user()
        await stage.room(ann, doomed=True)
        names = [it for it in numbered(5000, "@w{}:tern.test") if partition_of(it) == min(stage.doomed)][:60]
        crowd = await imported(stage.session, stage.cluster, names)
        for device in ann, *crowd:
            await device.insist("GET", "/sync")
        if not CONTROL:
            await stage.strike(3)
        found = await ann.call("POST", "/user_directory/search", {"search_term": "u"})
        if found.status != 200 or found.body["limited"] == CONTROL:
            return f"her search gets {found}"
        uploads = []
        for device in crowd:
            path = f"/user/{escape(device.user)}/account_data/a"
            uploads.append(asyncio.create_task(device.call("PUT", path, {"a": "x" * 900_000})))
            await asyncio.sleep(0.02)
        while sum(it.done() for it in uploads) < 20:
            await asyncio.wait([it for it in uploads if not it.done()], return_when=asyncio.FIRST_COMPLETED)
        waited = [it.result() for it in uploads if it.done() and "cannot reach" in str(it.result())]
        for task in uploads:
            task.cancel()
        return f"they all wait for the partition: {waited[0]}" if len(waited) > 10 else None


run(case)

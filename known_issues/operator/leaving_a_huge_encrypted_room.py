"""A leave wakes its user's poll within 2 s, however large the room.

Thirty users, who each have 30 other encrypted rooms, leave an encrypted room of 80,000 together. The nodes share one core.
With `--control` the large room is not encrypted.
"""

import asyncio
import os
import time
from contextlib import suppress

from ops import CONTROL, in_room, run, sites
from promises.client import MEGOLM, Device


async def main():
    async with sites() as (site,):
        await site.launch("log-1", "store-1", "sync-1")
        await site.user("ann")

        async def post(path, body):
            for _ in range(40):
                status, answer = await site.admin_post(path, body)
                if status == 200:
                    return answer
                await asyncio.sleep(0.5)
            raise RuntimeError(f"{path}: {answer}")

        async def rooms(key, groups, encrypted):
            settings = {"preset": "public_chat", "initial_state": [{"type": "m.room.encryption", "content": MEGOLM}] * encrypted}
            common = {"created_ts": 1700000000000, "settings": settings}
            batch = [common | {"key": f"{key}{n}", "creator": it[0], "members": it[1:]} for n, it in enumerate(groups)]
            return [it["room_id"] for it in (await post("/rooms", {"rooms": batch}))["rooms"]]

        made = await post("/accounts", {"accounts": [{"user": f"leaver{n}", "devices": ["D"]} for n in range(30)]})
        leavers = [Device(site.session, site.urls[0], it["user_id"], "D", it["devices"][0]["access_token"]) for it in made["accounts"]]
        (room,) = await rooms("large", [[it.user for it in leavers]], not CONTROL)
        users = [f"@m{n}:{site.name}" for n in range(80_000)]
        for start in range(0, len(users), 1000):
            await post("/accounts", {"accounts": [{"user": it} for it in users[start : start + 1000]]})
            await post("/members", {"room": room, "users": users[start : start + 1000]})
        for n, leaver in enumerate(leavers):
            await rooms(f"chat{n}-", [[leaver.user, other] for other in users[30 * n : 30 * n + 30]], True)
        lazy = "/sync?filter=%7B%22room%22:%7B%22state%22:%7B%22lazy_load_members%22:true%7D%7D%7D"
        tokens = [(await it.insist("GET", lazy))["next_batch"] for it in leavers]
        for node in site.nodes.values():
            for thread in os.listdir(f"/proc/{node.process.pid}/task"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), {max(os.sched_getaffinity(0))})

        async def leave(user, since):
            await user.insist("POST", in_room(room, "leave"), {})
            began = time.monotonic()
            await user.insist("GET", f"{lazy}&since={since}")
            return time.monotonic() - began

        slowest = max(await asyncio.gather(*map(leave, leavers, tokens)))
        print(f"the slowest sync took {slowest:.1f} s")
        return [f"a sync took {slowest:.1f} s"] * (slowest > 2)


run(main)

"""No few accounts can fill the disks (docs/limits.md, "Quota"), and nothing that one user or server does stops the others (Fair).

tern.test behaves as if it had 60 MiB to spare. Eve of far.test makes rooms with 9 MB of state each, and Ann joins them one by one.
Ann must be refused before Amy, who has nothing to do with it, can no longer write. With `--control` the rooms are small.
With `--at-once` she joins three at a time.
"""

# Also: --at-once

import asyncio
import secrets
import sys

from ops import CONTROL, in_room, join_path, run, sites
from recovering import fill, launch_with_quotas, state_of, status

AT_ONCE = 3 if "--at-once" in sys.argv else 1


async def main() -> list[str]:
    async with sites("tern.test", "far.test") as (site, far):
        site.add("node-1")
        far.add("node-1")
        site.peers, far.peers = {far.name: far.urls[0]}, {site.name: site.urls[0]}
        await asyncio.gather(launch_with_quotas(site, [], ["node-1"]), far.launch())
        ann, amy, eve = await site.user("ann"), await site.user("amy"), await far.user("eve")
        own = await amy.create_room()
        fill(site, "node-1", free_mib=110)

        async def new_room() -> str:
            room = await eve.create_room()
            for _ in range(1 if CONTROL else 30):
                paths = [in_room(room, f"state/org.example/{secrets.token_hex(6)}") for _ in range(5)]
                await asyncio.gather(*(eve.must("PUT", it, {"a": secrets.token_urlsafe(45_000)}) for it in paths))
            return room

        for joined in range(AT_ONCE, 13, AT_ONCE):
            rooms = [await new_room() for _ in range(AT_ONCE)]
            joins = await asyncio.gather(*(ann.call("POST", join_path(it, far.name), {}) for it in rooms))
            await asyncio.sleep(1)
            print("join", joined, statuses := [it.status for it in joins])
            if state_of(await status(site), "node-1") == "disk-full":
                await asyncio.sleep(15)
                reply = await amy.call("PUT", in_room(own, f"send/m.room.message/{joined}"), {"body": "hello"})
                if reply.status != 200:
                    return [f"{joined} joins of one account filled the disk, and another user gets {reply}"]
            if 403 in statuses:
                break
    return []


run(main)

"""No few accounts can fill the disks (docs/limits.md, "Quota"), and nothing that one user or server does stops the others (Fair).

tern.test behaves as if it had 60 MiB to spare. Eve of far.test makes rooms with 9 MB of state each, and Ann joins them one by one.
Ann must be refused before Amy, who has nothing to do with it, can no longer write. With `--control` the rooms are small.
"""

import asyncio
import secrets

from ops import CONTROL, in_room, join_path, run, sites
from recovering import fill, launch_with_quotas, state_of, status


async def main() -> list[str]:
    async with sites("tern.test", "far.test") as (site, far):
        site.add("node-1")
        far.add("node-1")
        site.peers, far.peers = {far.name: far.urls[0]}, {site.name: site.urls[0]}
        await asyncio.gather(launch_with_quotas(site, [], ["node-1"]), far.launch())
        ann, amy, eve = await site.user("ann"), await site.user("amy"), await far.user("eve")
        own = await amy.create_room()
        fill(site, "node-1", free_mib=110)
        for joined in range(1, 13):
            room = await eve.create_room()
            for _ in range(1 if CONTROL else 30):
                paths = [in_room(room, f"state/org.example/{secrets.token_hex(6)}") for _ in range(5)]
                await asyncio.gather(*(eve.must("PUT", it, {"a": secrets.token_urlsafe(45_000)}) for it in paths))
            join = await ann.call("POST", join_path(room, far.name), {})
            await asyncio.sleep(1)
            print("join", joined, join.status)
            if join.status == 403:
                break
            if state_of(await status(site), "node-1") == "disk-full":
                await asyncio.sleep(15)
                reply = await amy.call("PUT", in_room(own, f"send/m.room.message/{joined}"), {"body": "hello"})
                if reply.status != 200:
                    return [f"{joined} joins of one account filled the disk, and another user gets {reply}"]
    return []


run(main)

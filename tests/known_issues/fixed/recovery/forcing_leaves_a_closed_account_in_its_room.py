"""After a forcing in which only a room's partition goes back, what an account still holds must hold in that room.

1. Four stores. Ann and Bob are in a room of another partition than their accounts'. The three stores of the room's partition are copied.
2. Ann adds a keyword. Bob deactivates and erases his account. Both get 200.
3. Those three stores return to their copies, and recovery is forced. The fourth store keeps both accounts' changes.
4. Ann's keyword is listed, so a message with it must highlight. Bob's account is closed, so he must leave, and no newcomer may read him.

With --control the log's disks go back instead, so recovery is forced and no partition loses anything.
"""

import json

from forkcheck.common import escape
from ops import CONTROL, in_room, patiently, run, say, sites
from promises.client import eventually
from promises.cluster import partition_of
from recovering import STORES, copy_running, status


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 16
        await site.launch("log-1", *STORES, "store-4", "sync-1")
        groups = {it["name"]: set(it["replicas"]) for it in (await status(site))["groups"]}

        def is_kept(owner: str) -> bool:
            return "store-4" in groups[f"partition-{partition_of(owner)}"]

        names = [f"user{n}" for n in range(40) if is_kept(f"@user{n}:tern.test")]
        ann, bob, cat, dan = [await site.user(name) for name in names[:4]]
        while is_kept(room := await cat.create_room()):
            pass
        for user in (ann, bob):
            await user.must("POST", in_room(room, "join"), {})
        said = await say(bob, room, "to be erased")
        old = ["log-1"] if CONTROL else STORES
        copy_running(site, *old)
        rule = {"pattern": "urgent", "actions": ["notify", {"set_tweak": "highlight"}]}
        await patiently(ann, "PUT", "/pushrules/global/content/word", rule)
        await patiently(bob, "POST", "/account/deactivate", {"auth": bob.password_auth(), "erase": True})
        await say(cat, room, "later")
        site.kill()
        site.roll_back(*old)
        site.start()

        async def is_forced() -> bool:
            site.revive()
            return (await site.admin("force-recovery", "--accept-lost-writes"))[0] == 0

        assert await eventually(is_forced, 150, 1)
        site.revive()
        await site.in_order()
        assert (await patiently(ann, "GET", "/pushrules/global/content/word"))["pattern"] == "urgent"
        assert (await bob.call("GET", "/account/whoami")).status == 401
        faults = []

        async def is_mended() -> bool:
            await say(cat, room, "urgent")
            counts = (await patiently(ann, "GET", "/sync"))["rooms"]["join"][room]["unread_notifications"]
            joined = (await patiently(cat, "GET", in_room(room, "joined_members")))["joined"]
            faults[:] = ["a keyword that the account lists does not highlight"] * (counts["highlight_count"] == 0)
            faults.extend(["a deactivated account is still joined"] * (bob.user in joined))
            return not faults

        async def is_erased() -> bool:
            return "to be erased" not in json.dumps(await patiently(dan, "GET", in_room(room, f"event/{escape(said)}")))

        if not await eventually(is_mended, 60, 0.5):
            return faults
        await patiently(dan, "POST", in_room(room, "join"), {})
        return ["a newcomer reads an erased account's message"] * (not await eventually(is_erased, 60, 0.5))


run(main)

"""After a forcing in which only some partitions go back, rooms must agree with their members' accounts.

1. Four stores. The fourth has Ann's account and not her room, and Bob's room and not his account. The other three are copied.
2. Ann changes her name, and then sets another for each room that Cat made.
   Bob deactivates and erases his account. Both changes reach their rooms.
3. The three stores return to their copies, and recovery is forced.
4. Ann's profile has the new name, so her room must. Her names for one room stay, and so does Bob's erasure.

With --log or --control the log's disk goes back instead. No partition loses anything, but their commits are ordered anew.
"""

# Also: --log

import asyncio
import json
import sys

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

        def names(kept: bool) -> list[str]:
            return [f"user{n}" for n in range(200) if is_kept(f"@user{n}:tern.test") == kept]

        ann, cat, dan, bob = [await site.user(name) for name in [*names(kept=True)[:3], names(kept=False)[0]]]
        while is_kept(hers := await ann.create_room()):
            pass
        while not is_kept(his := await cat.create_room()):
            pass
        named = [it for it in [await cat.create_room() for _ in range(24)] if is_kept(it)]
        for room in named:
            await ann.must("POST", in_room(room, "join"), {})
        await bob.must("POST", in_room(his, "join"), {})
        said = await say(bob, his, "to be erased")

        async def has_new_name() -> bool:
            return (await patiently(ann, "GET", ann.member_path(hers))).get("displayname") == "New"

        async def is_erased() -> bool:
            return "to be erased" not in json.dumps(await patiently(dan, "GET", in_room(his, f"event/{escape(said)}")))

        async def has_left() -> bool:
            return (await patiently(cat, "GET", cat.member_path(his, bob.user)))["membership"] == "leave"

        old = ["log-1"] if CONTROL or "--log" in sys.argv else STORES
        copy_running(site, *old)
        await patiently(ann, "PUT", f"/profile/{escape(ann.user)}/displayname", {"displayname": "New"})
        for room in named:
            await patiently(ann, "PUT", ann.member_path(room), {"membership": "join", "displayname": "Here"})
        await patiently(bob, "POST", "/account/deactivate", {"auth": bob.password_auth(), "erase": True})
        assert await eventually(has_left, 90)
        await patiently(dan, "POST", in_room(his, "join"), {})
        assert await eventually(has_new_name, 90) and await eventually(is_erased, 90)
        # A job whose end is not yet stored would carry the name again. The erasure shows either way.
        await asyncio.sleep(3)
        await site.in_order()
        site.kill()
        site.roll_back(*old)
        site.start()

        async def is_forced() -> bool:
            site.revive()
            return (await site.admin("force-recovery", "--accept-lost-writes"))[0] == 0

        assert await eventually(is_forced, 150, 1)
        site.revive()
        await site.in_order()
        assert (await patiently(ann, "GET", f"/profile/{escape(ann.user)}"))["displayname"] == "New"
        faults = ["Ann's room keeps her old name"] * (not await eventually(has_new_name, 60, 0.5))

        async def has_lost_a_name() -> bool:
            return {(await patiently(ann, "GET", ann.member_path(it)))["displayname"] for it in named} != {"Here"}

        faults += ["Ann has lost a name for one room"] * await eventually(has_lost_a_name, 5, 0.5)
        return faults + ["Bob's message is shown again"] * (not await is_erased())


run(main)

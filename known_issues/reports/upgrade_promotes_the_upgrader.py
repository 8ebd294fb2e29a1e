"""An upgrade copies the power levels.

Everyone in Ann's room has level 50 by `users_default`, which is enough for a tombstone but not to change the levels.
Bob, who is not listed in `users`, upgrades it to version 11. He must have 50 in the new room too.
With `--control` he is listed, with the same 50.
"""

from common import CONTROL, ann_and_bob, join, run, upgrade
from forkcheck.common import escape


async def case(session):
    async with ann_and_bob(session) as (ann, bob):
        users = {ann.user: 100} | ({bob.user: 50} if CONTROL else {})
        levels = {"users": users, "users_default": 50, "events": {"m.room.tombstone": 50, "m.room.power_levels": 100}}
        old = await ann.create_room(room_version="10", power_level_content_override=levels)
        await join(bob, old)
        new = await upgrade(bob, old, "11")
        carried = await bob.must("GET", f"/rooms/{escape(new)}/state/m.room.power_levels/")
        level = carried["users"].get(bob.user, carried["users_default"])
        return f"Bob had level 50, and has {level} in the new room" if level != 50 else None


run(case)

"""In a version 12 room with the default levels, an admin of level 100 cannot replace the room.

Ann upgrades her version 10 room, in which Bob has 100, to version 12. Bob's own upgrade of the new room must be
refused, since it would make him the only creator and leave Ann with nothing.
With `--control` Ann creates the version 12 room directly, and gives Bob the same 100.
"""

from common import CONTROL, CannotTell, ann_and_bob, join, run, upgrade
from forkcheck.common import escape


async def case(session):
    async with ann_and_bob(session) as (ann, bob):
        if CONTROL:
            room = await ann.create_room(room_version="12", power_level_content_override={"users": {bob.user: 100}})
        else:
            levels = {"users": {ann.user: 100, bob.user: 100}}
            old = await ann.create_room(room_version="10", power_level_content_override=levels)
            room = await upgrade(ann, old, "12")
        await join(bob, room)
        reply = await bob.call("POST", f"/rooms/{escape(room)}/upgrade", {"new_version": "12"})
        if reply.status == 403:
            return None
        if reply.status != 200:
            raise CannotTell(f"Bob's upgrade got {reply}")
        levels = await bob.must("GET", f"/rooms/{escape(reply.body['replacement_room'])}/state/m.room.power_levels/")
        return f"Bob replaced the room, and its creator Ann now has level {levels['users'].get(ann.user, 0)}"


run(case)

"""An upgrade of an encrypted room gives an encrypted room.

A moderator, who may not change `m.room.encryption`, redacts that event. The server still counts the room as encrypted. The
owner upgrades it, and the new room must have an encryption event. With --control nothing is redacted.
"""

from acc import CONTROL, in_room, join, judge, redact, set_state, world
from promises.client import MEGOLM


async def check() -> list[str]:
    async with world(single=True) as w:
        ann, mod = await w.users("ann", "mod")
        room = await ann.create_room(power_level_content_override={"users": {ann.user: 100, mod.user: 50}})
        await join(mod, room)
        event = await set_state(ann, room, "m.room.encryption", MEGOLM)
        if not CONTROL:
            await redact(mod, room, event)
        since = (await ann.sync())["next_batch"]
        await mod.must("POST", "/keys/upload", mod.identity())
        print("the old room still reports key changes:", (await ann.sync(since)).get("device_lists"))
        new = (await ann.must("POST", in_room(room, "upgrade"), {"new_version": "12"}))["replacement_room"]
        reply = await ann.call("GET", in_room(new, "state", "m.room.encryption"))
        print("the new room's encryption:", reply)
        return ["the successor of an encrypted room is not encrypted"] * (reply.status == 404)


judge(check)

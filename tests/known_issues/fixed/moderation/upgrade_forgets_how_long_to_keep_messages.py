"""Upgrading a room must not cause the deletion of messages that the room has asked to keep.

The server's default lifetime is about three seconds. Ann's room asks for ten years with `m.room.retention`. She
upgrades it and speaks in the new room. Once a later message in a room without that setting has expired, hers must
still be there. docs/finding.md does not list the setting among those that move, and no page warns of the loss.
With `--control` she speaks in the old room and does not upgrade.
"""

import asyncio

from admin_kit import NEAR, add_to_plan
from fed import CONTROL, in_room, main, network, put, say
from forkcheck.common import escape
from promises.client import eventually

TEN_YEARS_MS = 3650 * 86_400_000


async def case() -> str | None:
    async with network(NEAR) as net:
        await add_to_plan(net, "[retention]\nmin_days = 0.00002\ndefault_days = 0.00004\n")
        ann = await net.user(NEAR, "ann")

        async def is_gone(room: str, event: str) -> bool:
            return (await ann.call("GET", in_room(room, f"event/{escape(event)}"))).status == 404

        room, plain = await ann.create_room(room_version="6"), await ann.create_room()
        await put(ann, room, "m.room.retention", {"min_lifetime": TEN_YEARS_MS, "max_lifetime": TEN_YEARS_MS})
        if not CONTROL:
            room = (await ann.must("POST", in_room(room, "upgrade"), {"new_version": "12"}))["replacement_room"]
        minutes, chatter = await say(ann, room, "the minutes"), await say(ann, plain, "chatter")
        if not await eventually(lambda: is_gone(plain, chatter), 60, 0.2):
            raise RuntimeError("the policy purges nothing")
        await asyncio.sleep(3)
        return "the new room fell back to the default lifetime, and its message is deleted" if await is_gone(room, minutes) else None


main(case)

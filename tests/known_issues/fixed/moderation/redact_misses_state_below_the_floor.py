"""Redacting all of a user takes their member events and topics, or lists them as staying (docs/moderation.md).

Rex joins under a rude name and sets a rude topic. The room's history is purged, which keeps state whole, as any
retention policy does in time. An admin then redacts all of Rex. Neither text may be in the room's state unless the
task names its event as a failure. With `--control` nothing is purged.
"""

from admin_kit import NEAR, new_admin, purge_until_now, redact_all
from fed import CONTROL, join, main, network, put, say, state


async def case() -> str | None:
    async with network(NEAR) as net:
        admin, rex = await new_admin(net), await net.user(NEAR, "rex")
        room = await admin.create_room(power_level_content_override={"users": {admin.user: 100, rex.user: 50}})
        await rex.set_name("rude name")
        await join(rex, room, NEAR)
        await put(rex, room, "m.room.topic", {"topic": "rude topic"})
        if not CONTROL:
            await purge_until_now(admin, room)
        await say(rex, room, "rude words")
        listed = await redact_all(admin, rex)
        events = (await state(admin, room)).values()
        left = [it["type"] for it in events if "rude " in str(it["content"]) and it["event_id"] not in listed]
        return f"the task is complete and names no failure for {left}, which keep their text" if left else None


main(case)

"""A purged redaction is gone for clients (docs/retention.md), or at least its reason can still be erased.

Ann redacts her topic, with a reason that gives something away. The history is purged, so the redaction gets 404.
Bob joins afterwards. If he can read the reason all the same, Ann redacts the redaction. Then he must not find it in a
first sync. With `--control` nothing is purged, and that second redaction erases it.
"""

from admin_kit import NEAR, new_admin, purge_until_now
from fed import CONTROL, in_room, join, main, network, put
from forkcheck.common import escape

REASON = "it had the door code 4711"


async def case() -> str | None:
    async with network(NEAR) as net:
        admin, ann, bob = await new_admin(net), await net.user(NEAR, "ann"), await net.user(NEAR, "bob")
        room = await ann.create_room()
        topic = await put(ann, room, "m.room.topic", {"topic": "a slip"})
        redaction = await ann.must("PUT", in_room(room, f"redact/{escape(topic)}/1"), {"reason": REASON})
        if not CONTROL:
            await purge_until_now(admin, room)
        await join(bob, room, NEAR)
        if REASON not in str(await bob.sync()):
            return None
        reply = await ann.call("PUT", in_room(room, f"redact/{escape(redaction['event_id'])}/2"), {})
        if REASON not in str(await bob.sync()):
            return None
        return f"a newcomer reads the purged reason, also after it was redacted with the answer {reply.status}"


main(case)

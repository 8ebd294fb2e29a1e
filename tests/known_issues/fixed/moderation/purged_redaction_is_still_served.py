"""retention.md: below the floor "messages, with their edits, reactions and redactions, are gone for clients".

Ann redacts a topic with a reason, and the history is purged. Her sync must not hold the reason.
With --control she redacts a message.
"""

from forkcheck.common import escape
from ops import CONTROL, in_room, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        topic = (await ann.must("PUT", in_room(room, "state/m.room.topic/"), {"topic": "a"}))["event_id"]
        target = await say(ann, room, "a") if CONTROL else topic
        await ann.must("PUT", in_room(room, f"redact/{escape(target)}/1"), {"reason": "a private reason"})
        await site.must("rooms", "purge-history", room, "--keep-days", 0, "--for-good")
        return ["a purged redaction's reason is served"] * ("a private reason" in str(await ann.sync()))


run(main)

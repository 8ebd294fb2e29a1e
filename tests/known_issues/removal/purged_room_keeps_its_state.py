"""After `rooms purge`, a former member no longer reads the topic.

With `--control` the topic is redacted first.
"""

from forkcheck.common import escape
from ops import CONTROL, in_room, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        topic = await ann.must("PUT", in_room(room, "state/m.room.topic/"), {"topic": "a secret"})
        if CONTROL:
            await ann.must("PUT", in_room(room, f"redact/{escape(topic['event_id'])}/1"), {})
        await site.must("rooms", "purge", room, "--for-good")
        return ["the topic is served"] * ("a secret" in str((await ann.call("GET", in_room(room, "state"))).body))


run(main)

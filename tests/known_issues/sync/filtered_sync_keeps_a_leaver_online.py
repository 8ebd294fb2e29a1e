"""When two users stop sharing a room, each is told that the other is offline (presence.md).

Ann leaves, and one sync of Bob's has a filter that leaves her out. With `--control` it leaves out all presence.
"""

import json

from cases import CONTROL, run
from ops import in_room
from promises.client import eventually
from screens import Screen, present, set_status, together


async def case() -> str | None:
    async with present() as site:
        ann, bob, absent = [await site.user(it) for it in ("ann", "bob", "absent")]
        room = await together(bob, ann, absent)
        await set_status(ann, "online")
        await (bobs := Screen(bob).start()).must_show(ann.user, presence="online")
        bobs.stop()
        await ann.must("POST", in_room(room, "leave"), {})
        await bobs.poll(filter=json.dumps({"presence": {"not_types": ["*"]} if CONTROL else {"senders": [bob.user]}}))
        bobs.start().shown.pop(absent.user, None)

        async def is_told() -> bool:
            """Only an answer that tells of everybody has a member who has never been here."""
            return absent.user in bobs.shown or bobs.shown[ann.user]["presence"] == "offline"

        assert await eventually(is_told, 120)
        return "Bob still shows Ann as online" if bobs.shown[ann.user]["presence"] == "online" else None


run(case)

"""When two users stop sharing a room, each is told that the other is offline (presence.md).

Bob's first sync after Ann's leave has `full_state`. With `--control` it is an ordinary one.
"""

import asyncio

from cases import CONTROL, run
from ops import in_room
from screens import Screen, present, together


async def case() -> str | None:
    async with present() as site:
        ann, bob = await site.user("ann"), await site.user("bob")
        room = await together(bob, ann)
        # Ann polls to the end, so only her leave can make her seem offline.
        _, bobs = Screen(ann).start(), Screen(bob).start()
        await bobs.must_show(ann.user, presence="online")
        bobs.stop()
        await ann.must("POST", in_room(room, "leave"), {})
        await asyncio.sleep(5)
        await bobs.poll(full_state="false" if CONTROL else "true")
        return None if await bobs.start().comes_to_show(ann.user, presence="offline") else "Bob's device shows her online"


run(case)

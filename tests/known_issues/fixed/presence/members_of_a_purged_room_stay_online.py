"""When two users stop sharing a room, each is told that the other is offline (presence.md).

Bob's device sleeps while their room is purged and the server restarts.
"""

from cases import run
from screens import Screen, present, together


async def case() -> str | None:
    async with present() as site:
        bob, ann = await site.user("bob"), await site.user("ann")
        room, _ = await together(bob, ann), Screen(ann).start()
        await (bobs := Screen(bob).start()).must_show(ann.user, presence="online")
        bobs.stop()
        await site.must("rooms", "purge", room, "--for-good")
        await site.stop("node-1")
        site.start()
        await site.in_order()
        return None if await bobs.start().comes_to_show(ann.user, presence="offline") else "Bob's device shows her online"


run(case)

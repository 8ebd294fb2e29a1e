"""A device is in the state that its last sync named, and a change shows within 5 s (presence.md).

Ann's only device begins to say `offline`. With `--control` it says `unavailable`.
"""

from cases import CONTROL, run
from screens import Screen, present, together


async def case() -> str | None:
    async with present() as site:
        ann, bob = await site.user("ann"), await site.user("bob")
        await together(bob, ann)
        anns, bobs = Screen(ann).start(), Screen(bob).start()
        await bobs.must_show(ann.user, presence="online")
        anns.stop()
        anns.state = "unavailable" if CONTROL else "offline"
        anns.start()
        return None if await bobs.comes_to_show(ann.user, presence=anns.state) else "Bob's device shows her online"


run(case)

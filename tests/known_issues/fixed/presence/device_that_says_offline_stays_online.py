"""A device is in the state that its last sync named, and a change shows within 5 s (presence.md).

Cat's device stops polling, and then Ann's begins to say `offline`. Ann must be shown so before Cat is.
With `--control` it says `unavailable`.
"""

from cases import CONTROL, run
from screens import Screen, present, together


async def case() -> str | None:
    async with present() as site:
        ann, bob, cat = [await site.user(it) for it in ("ann", "bob", "cat")]
        await together(bob, ann, cat)
        anns, bobs, cats = (Screen(it).start() for it in (ann, bob, cat))
        for user in ann, cat:
            await bobs.must_show(user.user, presence="online")
        cats.stop()
        anns.stop()
        await anns.poll()
        anns.state = "unavailable" if CONTROL else "offline"
        anns.start()
        await bobs.must_show(ann.user, presence=anns.state)
        return None if bobs.shown[cat.user]["presence"] == "online" else "Ann stays online for as long as a device that has gone"


run(case)

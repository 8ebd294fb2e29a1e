"""A status message is kept with the account, so it outlasts a restart (presence.md). With `--control` there is none."""

from cases import CONTROL, run
from screens import Screen, present, set_status, together


async def case() -> str | None:
    async with present() as site:
        ann, bob = await site.user("ann"), await site.user("bob")
        await together(bob, ann)
        await set_status(ann, "offline", "away until May")
        if not CONTROL:
            await site.stop("node-1")
            site.start()
            await site.in_order()
        await (bobs := Screen(bob).start()).must_show(bob.user, presence="online")
        return None if await bobs.comes_to_show(ann.user, status_msg="away until May") else "a first sync lacks her message"


run(case)

"""While presence is off, everyone is offline, also on a device that was told otherwise before (presence.md)."""

from cases import run
from screens import Screen, present, together


async def case() -> str | None:
    async with present() as site:
        ann, bob = await site.user("ann"), await site.user("bob")
        await together(bob, ann)
        _, bobs = Screen(ann).start(), Screen(bob).start()
        await bobs.must_show(ann.user, presence="online")
        await site.stop("node-1")
        site.change_plan(lambda plan: plan.replace("presence = true\n", ""))
        site.start()
        await site.in_order()
        if not await bobs.comes_to_show(ann.user, presence="offline"):
            return "Bob's device shows her online"
        bobs.stop()
        bobs.shown.clear()
        await bobs.poll()
        return f"he is told again: {bobs.shown}" if bobs.shown else None


run(case)

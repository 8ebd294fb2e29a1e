"""`rooms purge` has our users leave (docs/retention.md), so no other server keeps one of them as a member.

During a split, a moderator kicks Ann, while on a third server the room's owner demotes him. Ann's server, which has heard only of
the kick, purges the room. The split heals, and the merge undoes the kick. Within 40 s the others must have Ann out again.
With `--control` the kick is left out, so that the purge has her leave.
"""

import asyncio

from admin_kit import FAR, NEAR, operate
from fed import CONTROL, act, join, main, membership, must_arrive, network, put, say, section
from promises.client import eventually

THIRD = "third.test"


async def case() -> str | None:
    async with network(NEAR, FAR, THIRD) as net:
        ann, mod, owner = await net.user(NEAR, "ann"), await net.user(FAR, "mod"), await net.user(THIRD, "owner")
        room = await owner.create_room(power_level_content_override={"users": {owner.user: 100, mod.user: 50}})
        for user in (mod, ann):
            await join(user, room, THIRD)
        await must_arrive(mod, room, await say(ann, room, "hello"))
        await net.quiet()
        net.cut(THIRD, NEAR)
        net.cut(THIRD, FAR)
        await put(owner, room, "m.room.power_levels", {"users": {owner.user: 100}})
        if not CONTROL:
            await act(mod, room, "kick", ann)
        await asyncio.sleep(2)
        await operate(net, "rooms", "purge", room, "--for-good")
        net.heal()
        await must_arrive(mod, room, await say(owner, room, "healed"))
        await must_arrive(owner, room, await say(mod, room, "merged"))

        async def is_out() -> bool:
            return "join" not in [await membership(it, room, ann) for it in (mod, owner)]

        if not await eventually(is_out, 40, 0.5):
            return f"Ann stays joined on the other servers, while her own sync lists the room under {await section(ann, room)}"
        return None


main(case)

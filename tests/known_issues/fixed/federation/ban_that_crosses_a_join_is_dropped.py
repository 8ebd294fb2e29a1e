"""A server that a merge puts out learns why (docs/rooms.md).

Sue's server and Ann's are split. Bob joins through Ann's. Sue, who knows nothing of that, invites him and then bans him. Nobody gives
his server the invite, which the ban cites. With `--levels` she changes the power levels instead of inviting him, and with `--control`
she does neither. The fault is that he stays joined on his own server after the split.
"""
# Also: --levels

import sys

from fed import CONTROL, Call, act, join, main, membership, must_arrive, network, put, say, section, state
from promises.client import eventually

LEVELS = "--levels" in sys.argv


async def case() -> str | None:
    async with network("a.test", "b.test", "s.test") as net:
        ann, bob, sue = await net.user("a.test", "ann"), await net.user("b.test", "bob"), await net.user("s.test", "sue")
        room = await sue.create_room()

        async def no_events(call: Call) -> int | None:
            return 404 if call.is_a("b.test", call.target, "event/") else None

        async def is_banned() -> bool:
            return await membership(ann, room, bob) == "ban"

        async def is_out() -> bool:
            return await section(bob, room) != "join"

        await join(ann, room, "s.test")
        await must_arrive(sue, room, await say(ann, room, "hello"))
        net.cut("a.test", "s.test")
        await join(bob, room, "a.test")
        await say(sue, room, "one")
        if LEVELS and not CONTROL:
            await put(sue, room, "m.room.power_levels", (await state(sue, room))["m.room.power_levels", ""]["content"] | {"kick": 60})
        elif not CONTROL:
            net.before.append(no_events)
            await act(sue, room, "invite", bob)
        await say(sue, room, "two")
        await act(sue, room, "ban", bob)
        net.heal()
        assert await eventually(is_banned, 120)
        return None if await eventually(is_out, 60, 0.2) else "Bob is banned, but stays joined on his own server"


main(case)

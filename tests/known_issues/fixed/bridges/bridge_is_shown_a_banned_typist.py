"""Typing is only of joined members (docs/sync.md), for a bridge as for a device.

Bob types, and Ann bans him. She then types. The bridge's last list of typists must have her alone. With `--control` Bob stops first.
"""

from bridge_kit import NEAR, Bridge, listening, soon
from fed import CONTROL, act, in_room, join, main, network
from forkcheck.common import escape
from promises.client import Device


async def case() -> str | None:
    async with network(NEAR) as net, listening(Bridge()) as bridge:
        bot = await bridge.add(net.servers[NEAR], net.session, {"receive_ephemeral": True})
        ann, bob = await net.user(NEAR, "ann"), await net.user(NEAR, "bob")
        room = await ann.create_room()

        def typists() -> list[str]:
            return [[], *(it["content"]["user_ids"] for it in bridge.listed("ephemeral") if it["type"] == "m.typing")][-1]

        async def set_typing(user: Device, is_typing: bool) -> None:
            await user.must("PUT", in_room(room, f"typing/{escape(user.user)}"), {"typing": is_typing, "timeout": 100_000})
            assert await soon(lambda: (user.user in typists()) == is_typing)

        for user in (bot, bob):
            await join(user, room, NEAR)
        await set_typing(bob, True)
        if CONTROL:
            await set_typing(bob, False)
        await act(ann, room, "ban", bob)
        await set_typing(ann, True)
        return None if await soon(lambda: bob.user not in typists(), 3) else f"after Bob's ban the bridge is told that {typists()} type"


main(case)

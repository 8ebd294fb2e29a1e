"""An event that waited for its key counts once that comes, in every room version.

In a version 2 room, b.test cannot fetch c.test's key for a few seconds: a proxy answers 404. Meanwhile Carol joins through
a.test, Alice greets her, and makes the room invite-only. The history has no fork. Then the key can be had.

The fault is that 70 s later, and after all have spoken twice, Carol is no member for Bob. In version 2 his message puts her
out of the room on every server. In version 1 she is out for him alone, and he gets none of her messages.
`--control`: the key can always be had. `--version N` picks another room version.
`--unreachable`: the key's server is out of reach instead, which takes over two minutes more.
"""

import asyncio
import secrets
import sys

from fed import CONTROL, Call, arrives, in_room, join, main, membership, must_arrive, network, put, say
from promises.client import eventually

VERSION = sys.argv[sys.argv.index("--version") + 1] if "--version" in sys.argv else "2"


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        room = await alice.create_room(room_version=VERSION, encrypted=True)
        await join(bob, room, "a.test")

        async def no_key(call: Call) -> int | None:
            if call.is_a("b.test", "c.test", "key/") and not CONTROL:
                return 502 if "--unreachable" in sys.argv else 404

        net.before.append(no_key)
        await join(carol, room, "a.test")
        await say(alice, room, "welcome")
        assert await arrives(bob, room, await put(alice, room, "m.room.join_rules", {"join_rule": "invite"}), 240)
        net.before.clear()

        async def is_member() -> bool:
            return await membership(bob, room, carol) == "join"

        print("Before anyone speaks, Bob has Carol as joined:", await eventually(is_member, 70, 1))
        for user in (bob, alice, carol) * 2:
            said = await user.call("PUT", in_room(room, f"send/m.room.message/{secrets.token_hex(6)}"), {"body": "hello"})
            assert said.status == 200 or (user, said.status) == (carol, 403), said
            await asyncio.sleep(1)
        await must_arrive(bob, room, await say(alice, room, "Carol?"))
        if not (said.status == 200 and await arrives(bob, room, said.body["event_id"], 10) and await is_member()):
            seen = [await membership(user, room, carol) for user in (alice, bob)]
            return f"nobody removed Carol, but Alice and Bob have her as {seen}. Her message got {said.status}, and Bob lacks it"


main(case)

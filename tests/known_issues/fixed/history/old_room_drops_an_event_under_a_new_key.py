"""An event that waited for its key counts once that comes, in every room version.

In a version 2 room b.test knows c.test, which then changes its key. For a few seconds b.test cannot fetch the new one. Carol joins,
Alice greets her and closes the room. The fault is that Carol is no member for Bob once the key can be had.
With `--control` the key can always be had.
"""

import base64
import secrets

from fed import CONTROL, Call, join, main, membership, must_arrive, network, put, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        await join(bob, await carol.create_room(), "c.test")
        await join(bob, room := await alice.create_room(room_version="2"), "a.test")

        async def no_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "c.test", "key/") and not CONTROL else None

        net.before.append(no_key)
        (node := net.servers["c.test"].nodes["node-1"]).kill()
        key = base64.b64encode(secrets.token_bytes(32))
        for file in net.servers["c.test"].folder.rglob("signing.key"):
            file.write_bytes(key)
        node.start()
        await carol.insist("GET", "/sync")
        await net.quiet()
        await join(carol, room, "a.test")
        await say(alice, room, "welcome")
        await must_arrive(bob, room, await put(alice, room, "m.room.join_rules", {"join_rule": "invite"}))
        net.before.clear()

        async def is_member() -> bool:
            return await membership(bob, room, carol) == "join"

        return None if await eventually(is_member, 30) else "nobody removed Carol, but she is no member for Bob"


main(case)

"""Once all is quiet, a user's own server agrees with the room about her membership (rooms.md, "What other servers get").

All three servers are Halyards. Bob and Carol join Alice's public room at the same moment. a.test's transactions are then
delayed for a few seconds. Meanwhile Alice, who sees both, makes the room invite-only, and Bob and then Carol say hello. Bob's
message undoes Carol's join on a.test, which sends it to c.test to tell her. But there her own message has undone his join,
so his is soft-failed.

The fault is that after 100 s, and after everyone has spoken, Carol syncs the room as joined and her messages get 200,
while she is no member for Alice. `--control`: nothing is delayed.
"""

import asyncio
import secrets

from fed import CONTROL, Call, in_room, join, main, membership, must_arrive, network, put, say, section
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        users = alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        room = await alice.create_room(room_version="12")
        both_have_templates = asyncio.Barrier(2)
        delayed = set() if CONTROL else {("a.test", "b.test"), ("a.test", "c.test")}

        async def at_once(call: Call) -> None:
            if "/send_join/" in call.path:
                await both_have_templates.wait()

        async def delay(call: Call) -> None:
            while (call.source, call.target) in delayed and "/send/" in call.path:
                await asyncio.sleep(0.05)

        net.before += [at_once, delay]
        await asyncio.gather(join(bob, room, "a.test"), join(carol, room, "a.test"))
        assert [await membership(alice, room, it) for it in users] == ["join"] * 3
        await put(alice, room, "m.room.join_rules", {"join_rule": "invite"})
        await asyncio.sleep(1)
        await must_arrive(alice, room, await say(bob, room, "hello"))
        await say(carol, room, "hello")
        await asyncio.sleep(1)
        delayed.clear()
        await net.quiet()

        async def agree() -> bool:
            views = [(await section(it, room), await membership(alice, room, it)) for it in users]
            return all((own == "join") == (hosts == "join") for own, hosts in views)

        if await eventually(agree, 100, 1):
            return None
        for user in users * 2:
            await user.call("PUT", in_room(room, f"send/m.room.message/{secrets.token_hex(6)}"), {"body": "anyone there?"})
            await net.quiet()
        if await agree():
            return None
        for user in users:
            seen = {it.user: await membership(user, room, it) for it in users}
            print(f"{user.user} syncs the room under {await section(user, room)}, and sees {seen}")
        return "a user is joined on her own server alone, and nobody hears her"


main(case)

"""An event that is kept for want of a key takes effect once the key comes.

Carol and Cora of c.test join while b.test gets 404 for their key. Alice kicks Cora, and makes the room invite-only. Bob speaks, and
the key returns. With `--bare` no message lies between the joins and the kick. With `--control` nobody is kicked.
"""

from fed import *


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        carol, cora = await net.user("c.test", "carol"), await net.user("c.test", "cora")
        room = await alice.create_room(encrypted=True)
        await join(bob, room, "a.test")

        async def no_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "c.test", "key/") else None

        net.before.append(no_key)
        for user in (carol, cora):
            await join(user, room, "a.test")
        await must_arrive(alice, room, (await state(cora, room))[("m.room.member", cora.user)]["event_id"])
        if "--bare" not in sys.argv:
            await must_arrive(bob, room, await say(alice, room, "welcome"))
        if not CONTROL:
            await act(alice, room, "kick", cora)
        await must_arrive(bob, room, await put(alice, room, "m.room.join_rules", {"join_rule": "invite"}))
        await must_arrive(alice, room, await say(bob, room, "is everyone here?"))
        net.before.clear()

        async def is_in() -> bool:
            return await membership(bob, room, carol) == "join"

        await eventually(is_in, 10)
        if not any(it.is_a("b.test", "c.test", "key/") and it.status == 200 for it in net.calls):
            raise RuntimeError("b.test has not asked for the key again")
        sent = await carol.call("PUT", in_room(room, "send/m.room.message/1"), {"body": "hello"})
        heard = sent.status == 200 and await arrives(bob, room, sent.body["event_id"], 3)
        await must_arrive(bob, room, await say(alice, room, "this merges any tips"))
        views = [await membership(it, room, carol) for it in (alice, bob)]
        if heard and views == ["join"] * 2:
            return None
        return f"with the key back, Carol is {views} on a and b.test; Bob gets her message: {heard}"


main(case)

"""`redact` takes a member event that waits for its key.

b.test cannot fetch the key of c.test. Carol joins under an abusive name and speaks, and Alice replies, so b.test holds both events, hidden.
The operator redacts Carol. Then the key can be had. The fault is that her name appears. With `--control` the key can always be had.
"""

from bridge_kit import operate
from fed import CONTROL, Call, join, main, membership, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        await carol.set_name("abuse")
        await join(alice, room := await bob.create_room(), "b.test")

        async def no_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "c.test", "key/") and not CONTROL else None

        net.before.append(no_key)
        await join(carol, room, "a.test")
        await must_arrive(alice, room, await say(carol, room, "spam"))
        await must_arrive(bob, room, await say(alice, room, "reply"))
        said = await operate(net.servers["b.test"], "redact", carol.user, "--room", room, "--as", "bob", "--for-good")
        net.before.clear()
        assert await eventually(lambda: membership(bob, room, carol), 60)
        await must_arrive(alice, room, await say(bob, room, "done"))
        shown = [await it.member(room, carol.user) for it in (bob, alice)]
        return f"the command said {said!r}, and Bob and Alice read {shown}" if any("displayname" in it for it in shown) else None


main(case)

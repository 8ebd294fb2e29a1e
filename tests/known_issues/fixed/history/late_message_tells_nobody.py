"""A message that is listed behind a reply that was shown reaches the device's sync and its pusher, though nothing follows it.

b.test cannot fetch the key of c.test. Carol joins and speaks, and Alice replies. Once Bob has synced that reply, the key can be had.
The fault is that his poll does not return as `limited`, that he cannot page to her message, or that it is not pushed.
With `--control` the key can always be had.
"""

from bridge_kit import Gateway, listening, soon
from fed import CONTROL, Call, history, join, main, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    async with listening(Gateway()) as gateway, network("a.test", "b.test", "c.test", others=("push.test",)) as net:
        net.urls["push.test"] = [f"http://{gateway.address}"]
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        await join(bob, room := await alice.create_room(), "a.test")
        await gateway.serve(bob)

        async def no_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "c.test", "key/") and not CONTROL else None

        net.before.append(no_key)
        await join(carol, room, "a.test")
        await must_arrive(alice, room, late := await say(carol, room, "late"))
        await must_arrive(bob, room, reply := await say(alice, room, "reply"))
        since = (await bob.sync())["next_batch"]
        net.before.clear()

        # Her join waited too, and may be listed a moment before her message. He pages whenever he is told to.
        last: list[str] | None = None

        async def has_paged_to_it() -> bool:
            nonlocal since, last
            answer = await bob.sync(since)
            since, part = answer["next_batch"], answer.get("rooms", {}).get("join", {}).get(room, {})
            if CONTROL or part.get("timeline", {}).get("limited"):
                last = [it["event_id"] for it in (await history(bob, room, 1))[-2:]]
            return last == [late, reply]

        if not await eventually(has_paged_to_it, 30):
            return f"Bob's history ends with {last}, and not with {[late, reply]}" if last else "no sync tells Bob to page back"
        return None if await soon(lambda: gateway.has(late)) else "Carol's message is never pushed"


main(case)

"""No message is skipped unless `limited` says so (Durable, docs/history.md).

b.test cannot fetch the key of c.test for a while. Bob of b.test is in Alice's room when Carol joins and speaks. He leaves and rejoins.
His client pages back to the room's start at each `limited`. Then the key can be had, and Carol's message is listed in /messages.
The fault is that no sync shows it or is `limited`. With `--control` the key can always be had. With `--away` Carol speaks while he is
out, and with `--first` before his first join.
"""

# Also: --first

import asyncio
import sys
from urllib.parse import urlencode

from fed import CONTROL, Call, act, history, in_room, join, main, must_arrive, network, say
from promises.client import Device


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        room, seen, since = await alice.create_room(), set(), None

        async def follow() -> None:
            nonlocal since
            answer = await bob.sync(since)
            since, timeline = answer["next_batch"], answer.get("rooms", {}).get("join", {}).get(room, {}).get("timeline", {})
            seen.update(it["event_id"] for it in timeline.get("events", []))
            token = timeline.get("limited") and timeline["prev_batch"]
            while token:
                page = await bob.must("GET", in_room(room, "messages?" + urlencode({"dir": "b", "limit": 100, "from": token})))
                seen.update(it["event_id"] for it in page["chunk"])
                token = page.get("end")

        async def no_key(call: Call) -> int | None:
            return 502 if call.is_a("b.test", "c.test", "key/") and not CONTROL else None

        async def comes_and_goes(user: Device, verb: str) -> None:
            await (join(user, room, "a.test") if verb == "join" else act(user, room, verb))
            await asyncio.sleep(1.5)

        net.before.append(no_key)
        is_first, is_away = "--first" in sys.argv, "--away" in sys.argv
        if not is_first:
            await comes_and_goes(bob, "join")
        await follow()
        if is_away:
            await comes_and_goes(bob, "leave")
        await join(carol, room, "a.test")
        await must_arrive(alice, room, late := await say(carol, room, "late"))
        await say(alice, room, "reply")
        await asyncio.sleep(2)
        await follow()
        if not (is_first or is_away):
            await comes_and_goes(bob, "leave")
        await comes_and_goes(bob, "join")
        await follow()
        assert CONTROL or late not in seen
        net.before.clear()
        await must_arrive(bob, room, await say(carol, room, "later"))
        for _ in range(120):
            if late in [it["event_id"] for it in await history(bob, room)]:
                break
            await asyncio.sleep(1)
        else:
            raise RuntimeError("it was never listed")
        await say(alice, room, "last")
        await asyncio.sleep(5)
        await follow()
        return (
            None if late in seen else "/messages now lists Carol's message, and Bob's client, which pages at each `limited`, was never told"
        )


main(case)

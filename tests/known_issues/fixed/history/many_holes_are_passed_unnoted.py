"""When a hole that a client has passed is filled after all, sync is `limited` (docs/history.md).

Bob of b.test leaves Alice's room and rejoins 24 times, and she speaks each time that he is out. a.test gives no history meanwhile, and
takes 6 s to refuse a client's request. Bob pages back to the end. Then a.test gives the newest of those messages.
The fault is that /messages lists it, and no sync is `limited`. With `--control` he rejoins only 4 times.
"""

import asyncio
from urllib.parse import parse_qs, urlsplit

from fed import CONTROL, Call, act, history, join, main, membership, network, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        room, said, given = await alice.create_room(), [], set()

        async def no_history(call: Call) -> int | None:
            if call.is_a("b.test", "a.test", "backfill/"):
                wanted = set(parse_qs(urlsplit(call.path).query)["v"])
                if len(wanted) > 1 and not given:
                    await asyncio.sleep(6)
                return None if given and wanted <= given else 502
            return None

        async def is_out() -> bool:
            return await membership(alice, room, bob) == "leave"

        net.before.append(no_history)
        await join(bob, room, "a.test")
        for n in range(4 if CONTROL else 24):
            await act(bob, room, "leave")
            assert await eventually(is_out, 30)
            said.append(await say(alice, room, str(n)))
            await join(bob, room, "a.test")
        since = (await bob.sync())["next_batch"]
        seen = {it["event_id"] for it in await history(bob, room)}
        assert said[-1] not in seen
        given.add(said[-1])

        async def is_listed() -> bool:
            page = await bob.must("GET", f"/rooms/{room}/messages?dir=b&limit=3")
            return said[-1] in [it["event_id"] for it in page["chunk"]]

        assert await eventually(is_listed, 60, 0.5)
        last, is_limited, ids = await say(bob, room, "last"), False, []
        while last not in ids:
            answer = await bob.sync(since)
            since, timeline = answer["next_batch"], answer.get("rooms", {}).get("join", {}).get(room, {}).get("timeline", {})
            is_limited |= timeline.get("limited", False)
            ids += [it["event_id"] for it in timeline.get("events", [])]
        return None if is_limited else "/messages now lists a message in a hole that Bob has paged past, and no sync is `limited`"


main(case)

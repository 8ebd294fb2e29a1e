"""A search is answered from what is here (search.md), whatever another server does.

Bob searches a room that he has just joined, with context. Its server must be asked for no history, and the context's token must lead to
that history. With `--control` he asks for no context.
"""

from cases import CONTROL, run
from fed import Call, join, network
from forkcheck.common import escape
from lone import count_found, search
from ops import in_room, say


async def case() -> str | None:
    async with network("near.test", "far.test") as net:
        bob, ann = await net.user("near.test", "bob"), await net.user("far.test", "ann")
        room, fetches = await ann.create_room(), []
        for n in range(20):
            await say(ann, room, f"earlier {n}")

        async def note(call: Call) -> None:
            fetches.extend([call] * call.is_a("near.test", "far.test", "backfill/"))

        net.before.append(note)
        await join(bob, room, "far.test")
        await say(bob, room, "hello")
        assert await count_found(bob, "hello") == 1
        [found] = (await search(bob, "hello", **({} if CONTROL else {"event_context": {}}))).ok("a search")["search_categories"][
            "room_events"
        ]["results"]
        if fetches:
            return "his search has waited for the other server"
        start = "" if CONTROL else f"&from={escape(found['context']['start'])}"
        return (
            None
            if "earlier 19" in str(await bob.insist("GET", in_room(room, f"messages?dir=b{start}")))
            else "the token leads past the history"
        )


run(case)

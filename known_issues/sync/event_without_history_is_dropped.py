"""Events that got a 200 are in the room once their history can be had.

We are cut off from Bob's server, where he speaks and Cat joins. Cat's server lets Dan join too and sends us that, but cannot yet give
what lies behind it. Then it can, and Bob's server sends us its part. With `--control` Cat's server gives the history at once.
"""

import aiohttp
from common import CONTROL, federated, run
from forkcheck.common import member
from promises.client import eventually


async def case(session: aiohttp.ClientSession) -> str | None:
    async with federated(session) as it:
        cat, dan, events = f"@cat:{it.third.name}", f"@dan:{it.third.name}", it.third.graph.events
        said = it.message(it.tip, "during the split")
        events.update(it.peer.graph.events)
        first = it.third.build([said], cat, member(cat), {"membership": "join"})
        second = it.third.build([first], dan, member(dan), {"membership": "join"})
        withheld = {} if CONTROL else {event.id: events.pop(event.id) for event in (said, first, second)}
        await it.third.transact([second], [])
        events.update(withheld)
        await it.deliver(said, first)
        assert (await it.ann.member(it.room, cat))["membership"] == "join"

        async def has_dan() -> bool:
            return (await it.ann.call("GET", it.ann.member_path(it.room, dan))).status == 200

        return None if await eventually(has_dan, 15) else "Dan's join got a 200, and is missing although we hold all its history"


run(case)

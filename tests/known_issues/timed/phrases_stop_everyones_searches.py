"""Nothing that one user does within the limits delays others beyond 2 s.

Eve searches her own long messages for a phrase, 16 times at once. Bob's search must not wait. With `--control` she seeks one word.
"""

import asyncio
import os
import random

from cases import CONTROL, run
from lone import count_found, lone, search
from ops import say
from waiting import held_up, timed


async def case() -> str | None:
    # A node's threads for searching are a share of its cores.
    os.sched_setaffinity(0, random.sample(sorted(cores := os.sched_getaffinity(0)), min(3, len(cores))))
    async with lone() as site:
        eve, bob = await site.user("eve"), await site.user("bob")
        hers = await eve.create_room()
        await say(bob, await bob.create_room(), "needle")
        for _ in range(100):
            await say(eve, hers, "a " * 30_000)
        assert (await count_found(eve, "a", filter={"limit": 1}), await count_found(bob, "needle")) == (100, 1)
        term = "a" if CONTROL else '"' + " ".join("a" * 127) + '"'
        searches = [search(eve, term, 5, filter={"limit": 1}) for _ in range(16)]
        his, *_ = await asyncio.gather(timed(search(bob, "needle", 5), 0.5), *searches)
        return held_up("Bob's search", [his])


run(case)

"""Nothing that one user does within the limits delays others beyond 2 s.

Among 100,000 listed accounts, Eve keeps 16 searches for an odd term under way. Bob's search for people must not wait.
With `--control` her term is a name that nobody has.
"""

import asyncio
import json
import os
import random

from cases import CONTROL, run
from lone import lone
from promises.client import Device, Reply
from waiting import held_up, timed


async def case() -> str | None:
    # A store's threads for long reads are a share of its cores.
    os.sched_setaffinity(0, random.sample(sorted(cores := os.sched_getaffinity(0)), min(3, len(cores))))
    async with lone("list_everyone = true\n", rate_limits=True) as site:
        eve, bob = await site.user("eve"), await site.user("bob")
        names = "".join(json.dumps({"user": f"person.number{n}"}) + "\n" for n in range(100_000))
        await site.must("accounts", "import", "-", stdin=names.encode())

        async def seek(user: Device, term: str) -> Reply:
            return await user.call("POST", "/user_directory/search", {"search_term": term}, 5)

        async def keep_seeking() -> None:
            for _ in range(30):
                await seek(eve, "quentin" if CONTROL else " ".join("t" * 127))
                await asyncio.sleep(0.4)

        tasks = [asyncio.create_task(keep_seeking()) for _ in range(16)]
        got = await asyncio.gather(*(timed(seek(bob, "bob"), n) for n in range(1, 6)))
        for task in tasks:
            task.cancel()
        return held_up("Bob's searches", got, 2)


run(case)

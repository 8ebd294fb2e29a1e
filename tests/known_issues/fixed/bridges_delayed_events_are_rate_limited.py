"""A bridge's own user is always free of rate limits.

With rate limits on, a bridge's own user schedules 1,750 events with a delay of 1 ms, 50 at a time, and waits for each 50.
At a user's rate of 500 and then 50 a second that takes 25 s. It must take under 20.

--control turns the server's rate limits off.
"""

import asyncio
import time

from ops import CONTROL, in_room, run, sites
from warden_kit import Bridge, launch, soon


async def main() -> list[str]:
    async with sites() as (site,), Bridge() as bridge:
        await launch(site, "node-1", edit=lambda plan: plan if CONTROL else plan.replace("rate_limits = false", "rate_limits = true"))
        bot = await bridge.add(site, {"rate_limited": False})
        room, began = await bot.create_room(), time.monotonic()
        for last in range(50, 1751, 50):
            paths = [in_room(room, f"send/m.test/{it}?org.matrix.msc4140.delay=1") for it in range(last - 50, last)]
            await asyncio.gather(*(bot.must("PUT", it, {}) for it in paths))
            if not await soon(lambda last=last: sum(it["type"] == "m.test" for it in bridge.listed()) == last, 30):
                raise RuntimeError("an event never comes")
        took = time.monotonic() - began
        print(f"it took {took:.0f} s")
        return ["the events are held to a user's rate"] * (took > 20)


run(main)

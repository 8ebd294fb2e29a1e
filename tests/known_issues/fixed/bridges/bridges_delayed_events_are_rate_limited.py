"""A bridge's own user is always free of rate limits.

With rate limits on, a bridge's own user schedules 1,750 events with a delay of 1 ms, 50 at a time, and waits for each 50.
These must take nothing from the 500 writes that a user may make at once: a device of that user then makes 450, and none may get 429.

--control turns the server's rate limits off.
"""

import asyncio

from ops import CONTROL, in_room, run, sites
from promises.client import request
from warden_kit import Bridge, soon


async def main() -> list[str]:
    async with sites() as (site,), Bridge() as bridge:
        await site.launch("node-1", edit=lambda plan: plan if CONTROL else plan.replace("rate_limits = false", "rate_limits = true"))
        bot = await bridge.add(site, {"rate_limited": False})
        login = {"type": "m.login.application_service", "identifier": {"type": "m.id.user", "user": bot.user}}
        token = (await bot.must("POST", "/login", login))["access_token"]
        rooms = [await bot.create_room() for _ in range(50)]
        for last in range(50, 1751, 50):
            paths = [in_room(rooms[it % 50], f"send/m.test/{it}?org.matrix.msc4140.delay=1") for it in range(last - 50, last)]
            await asyncio.gather(*(bot.must("PUT", it, {}) for it in paths))
            if not await soon(lambda last=last: sum(it["type"] == "m.test" for it in bridge.listed()) == last, 30):
                raise RuntimeError("an event never comes")
        # A malformed write counts too, and is quickly refused.
        url = f"{bot.url}/_matrix/client/v3/createRoom"
        statuses = [(await request(site.session, "POST", url, token, {"name": 1})).status for _ in range(450)]
        assert set(statuses) <= {400, 429}, statuses
        return [f"the events were held to a user's rate: {statuses.count(429)} later writes got 429"] * (429 in statuses)


run(main)

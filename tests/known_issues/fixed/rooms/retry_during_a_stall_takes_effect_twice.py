"""After a hang-up, a retried `createRoom` or registration gets what the first try made (docs/inherent-limits.md).

The store stands still for under two seconds. Eight users ask for a room and eight register. Each gives up, and tries again half a second
later, while the store still stands. Each must end with one room, or be logged in. With `--control` they try again once it has resumed.
"""

import asyncio
import signal

from ops import CONTROL, patiently, run, sites
from promises.client import Reply, request


async def main() -> list[str]:
    async def register(nth: int, patience: float) -> Reply:
        body = {"username": f"bob{nth}", "password": "a long password", "auth": {"type": "m.login.dummy"}}
        return await request(site.session, "POST", f"{site.urls[0]}/_matrix/client/v3/register", "", body, patience)

    async def try_all(patience: float) -> list[Reply]:
        rooms = [it.call("POST", "/createRoom", {}, patience) for it in users]
        return await asyncio.gather(*rooms, *(register(nth, patience) for nth in range(8)))

    async with sites() as (site,):
        await site.launch("log-1", "store-1", "sync-1")
        users, store = [await site.user(f"ann{nth}") for nth in range(8)], site.nodes["store-1"].process
        for user in users:
            await user.create_room()
        store.send_signal(signal.SIGSTOP)
        assert all(it.status == 0 for it in await try_all(0.5)), "a first try was answered"
        await asyncio.sleep(0.5)
        if CONTROL:
            store.send_signal(signal.SIGCONT)
            await asyncio.sleep(8)
        retries = asyncio.create_task(try_all(60))
        await asyncio.sleep(0.5)
        store.send_signal(signal.SIGCONT)
        refused = [str(it) for it in await retries if it.status == 400]
        await asyncio.sleep(2)
        twice = sum([len((await patiently(it, "GET", "/joined_rooms"))["joined_rooms"]) > 2 for it in users])
        return [f"{twice} of 8 have two new rooms"] * bool(twice) + [f"{len(refused)} retries got {refused[:1]}"] * bool(refused)


run(main)

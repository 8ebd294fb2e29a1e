"""A `createRoom` or a registration that got no answer, but took effect, is answered when it is tried again.

The log's disk is full, so the store's commits wait for their positions and the requests get 503. Once there is room, each is
sent again. With `--hang-up` the client gives up before the 503. With `--control` the first tries are left out.
"""

# Also: --hang-up

import asyncio
import sys
import time

from ops import CONTROL, patiently, run, sites
from promises.client import Reply, eventually, request
from recovering import fill, free, give_quota

BOB = {"username": "bob", "password": "a long password", "auth": {"type": "m.login.dummy"}}


async def main() -> list[str]:
    async def register(patience: float = 60, **changes: str) -> Reply:
        return await request(ann.session, "POST", f"{ann.url}/_matrix/client/v3/register", "", BOB | changes, patience)

    async def is_full() -> bool:
        return (await ann.call("PUT", f"/user/{ann.user}/account_data/time", {"now": str(time.time())})).status == 503

    async with sites() as (site,):
        site.add("log-1", "store-1", "sync-1")
        site.plan()
        site.hand_out()
        give_quota(site, "log-1")
        site.start()
        await site.in_order()
        ann = await site.user("ann")
        if not CONTROL:
            fill(site, "log-1")
            assert await eventually(is_full, 60), "the log still takes writes"
            patience = 2 if "--hang-up" in sys.argv else 60
            firsts = await asyncio.gather(ann.call("POST", "/createRoom", {}, patience), register(patience))
            assert all(it.status in (0, 503) for it in firsts), firsts
            free(site, "log-1")
            await site.in_order()
        other = (await patiently(ann, "POST", "/createRoom", {"name": "Other"}))["room_id"]
        rooms = [(await patiently(ann, "POST", "/createRoom", {}))["room_id"] for _ in range(2)]
        joined = (await ann.must("GET", "/joined_rooms"))["joined_rooms"]
        faults = [f"Ann was given {len({other, *rooms})} rooms, and is in {len(joined)}"] * (sorted(joined) != sorted([other, *rooms]))
        assert CONTROL or (await register(password="a stranger's guess")).status == 400, "the first try made no account"
        statuses = [(await register()).status for _ in range(2)]
        return faults + [f"Bob's retry and a later request got {statuses}"] * (statuses != [200, 400])


run(main)

"""A partition without a majority holds up only those who need it, and a commit wakes an affected poll within 2 s.

Ann shares an encrypted room with Bob. Both accounts and that room are on healthy partitions, and Bob has no other room. Ann is also in an
unencrypted room with nobody else, whose three stores are killed. She deletes one of her devices. Once `/keys/query` no longer gives
that device to Bob, his sync must list her in `device_lists.changed` within 12 s, or he goes on encrypting for it.

With `--second`, only two stores are killed, her other room is encrypted, and she has changed her keys once before.
With `--control` her other room is on a healthy partition.
"""

# Also: --second

import asyncio
import sys

from cases import CONTROL, verdict
from outage import staged
from promises.client import eventually

SECOND = "--second" in sys.argv


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        ann, bob = await stage.user(), await stage.user()
        lost = await ann.another()
        await stage.room(ann, bob, encrypted=True)
        await stage.room(ann, doomed=not CONTROL, encrypted=SECOND)
        await lost.must("POST", "/keys/upload", lost.identity())
        await stage.strike(2 if SECOND else 3)
        if SECOND:
            await ann.call("POST", "/keys/upload", ann.identity(), patience=2)
        since = (await bob.sync())["next_batch"]
        deleting = asyncio.create_task(ann.call("DELETE", f"/devices/{lost.id}", {"auth": ann.password_auth()}))

        async def is_gone() -> bool:
            return lost.id not in (await bob.must("POST", "/keys/query", {"device_keys": {ann.user: []}}))["device_keys"][ann.user]

        async def is_told() -> bool:
            return ann.user in (await bob.sync(since)).get("device_lists", {}).get("changed", [])

        assert await eventually(is_gone, 10), "the device was not deleted"
        told = await eventually(is_told, 4 if SECOND else 12, 0.2)
        return not told, f"the device is deleted (the request got {(await deleting).status}); Bob's syncs got 200, and told him: {told}"


verdict(main)

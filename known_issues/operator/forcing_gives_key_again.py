"""A claimed one-time key is not given out again after a forced recovery.

Ann uploads two one-time keys, and the store's disk is copied. Bob claims one. The store goes back to its copy and the log
starts without its volume, so the status says that history is lost. The operator forces recovery, and Cat claims a key.
With `--all-roles` three machines go back instead, of which one is gone for good. With `--control` the log keeps its disks.
"""

import asyncio
import sys

from ops import CONTROL, patiently, run, sites
from promises.client import Device


async def claim(user: Device, of: Device) -> list[str]:
    answer = await patiently(user, "POST", "/keys/claim", {"one_time_keys": {of.user: {of.id: "curve25519"}}})
    return list(answer["one_time_keys"].get(of.user, {}).get(of.id, {}))


async def main() -> list[str]:
    is_mixed = "--all-roles" in sys.argv
    names, old = (["node-1", "node-2", "node-3"], ["node-1", "node-2"]) if is_mixed else (["log-1", "store-1", "sync-1"], ["store-1"])
    async with sites() as (site,):
        await site.launch(*names)
        ann, bob, cat = [await site.user(name) for name in ("ann", "bob", "cat")]
        await ann.must("POST", "/keys/upload", ann.identity() | {"one_time_keys": {"curve25519:a": "A", "curve25519:b": "B"}})
        await site.stop()
        site.copy_disks(*old)
        site.start()
        await site.in_order()
        first = await claim(bob, ann)
        await site.stop()
        if not (is_mixed and CONTROL):
            site.roll_back(*old)
        if not is_mixed and not CONTROL:
            site.wipe("log-1")
        site.start(*(old if is_mixed else names))
        await asyncio.sleep(5)
        await site.must("force-recovery", "--accept-lost-writes")
        return [f"{key} was given to Bob and to Cat" for key in await claim(cat, ann) if key in first]


run(main)

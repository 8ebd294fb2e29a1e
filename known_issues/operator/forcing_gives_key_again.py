"""A claimed one-time key is not given out again after a forced recovery.

Ann uploads two one-time keys, and the disks of two machines of three are copied. Bob claims one. The two go back to their copies,
and the third is gone for good. The operator forces recovery, and Cat claims a key. With `--control` the two keep their disks.
"""

import asyncio

from ops import CONTROL, patiently, run, sites
from promises.client import Device


async def claim(user: Device, of: Device) -> list[str]:
    answer = await patiently(user, "POST", "/keys/claim", {"one_time_keys": {of.user: {of.id: "curve25519"}}})
    return list(answer["one_time_keys"].get(of.user, {}).get(of.id, {}))


async def main() -> list[str]:
    old = ["node-1", "node-2"]
    async with sites() as (site,):
        await site.launch(*old, "node-3")
        ann, bob, cat = [await site.user(name) for name in ("ann", "bob", "cat")]
        await ann.must("POST", "/keys/upload", ann.identity() | {"one_time_keys": {"curve25519:a": "A", "curve25519:b": "B"}})
        await site.stop()
        site.copy_disks(*old)
        site.start()
        await site.in_order()
        first = await claim(bob, ann)
        await site.stop()
        if not CONTROL:
            site.roll_back(*old)
        site.start(*old)
        await asyncio.sleep(5)
        await site.must("force-recovery", "--accept-lost-writes")
        return [f"{key} was given to Bob and to Cat" for key in await claim(cat, ann) if key in first]


run(main)

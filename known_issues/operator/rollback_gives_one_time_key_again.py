"""A claimed one-time key is not given out again.

Ann uploads two one-time keys, and the one disk of a server is copied. Bob claims one. The copy is put back, and Cat claims one.
With `--control` a backup is restored instead.
"""

from ops import CONTROL, patiently, run, sites
from promises.client import Device


async def claim(user: Device, of: Device) -> list[str]:
    answer = await patiently(user, "POST", "/keys/claim", {"one_time_keys": {of.user: {of.id: "curve25519"}}})
    return list(answer["one_time_keys"].get(of.user, {}).get(of.id, {}))


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann, bob, cat = [await site.user(name) for name in ("ann", "bob", "cat")]
        await ann.must("POST", "/keys/upload", ann.identity() | {"one_time_keys": {"curve25519:a": "A", "curve25519:b": "B"}})
        await site.must("backup", site.folder / "backup")
        await site.stop()
        site.copy_disks("node-1")
        site.start()
        await site.in_order()
        first = await claim(bob, ann)
        if CONTROL:
            await site.restore(site.folder / "backup")
        else:
            await site.stop()
            site.roll_back("node-1")
            site.start()
            await site.in_order()
        return [f"{key} was given to Bob and to Cat" for key in await claim(cat, ann) if key in first]


run(main)

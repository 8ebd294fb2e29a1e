"""One-time keys outlast a copy of the data folder that has lost nothing.

With `--control` the node only restarts.
"""

from ops import CONTROL, patiently, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        await ann.must("POST", "/keys/upload", {"one_time_keys": {"curve25519:a": "key"}})
        await site.stop()
        if not CONTROL:
            site.copy_disks("node-1")
            site.roll_back("node-1")
        site.start()
        await site.in_order()
        claimed = await patiently(ann, "POST", "/keys/claim", {"one_time_keys": {ann.user: {ann.id: "curve25519"}}})
        return ["the key is gone"] * (not claimed["one_time_keys"])


run(main)

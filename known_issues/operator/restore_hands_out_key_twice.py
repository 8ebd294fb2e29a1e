"""A one-time key is given out once.

A backup is taken, Ann's only key is claimed, and the backup is restored. With `--control` it is claimed before the backup.
"""

from ops import CONTROL, patiently, run, sites


async def main():
    async with sites() as (site,):
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        await ann.must("POST", "/keys/upload", ann.identity() | {"one_time_keys": {"signed_curve25519:A": {"key": "only"}}})

        async def claim():
            body = {"one_time_keys": {ann.user: {ann.id: "signed_curve25519"}}}
            return "only" in str(await patiently(bob, "POST", "/keys/claim", body))

        claims = CONTROL and await claim()
        await site.must("backup", site.folder / "backup")
        claims += await claim()
        await site.restore(site.folder / "backup")
        claims += await claim()
        return [f"the key was given out {claims} times"] * (claims > 1)


run(main)

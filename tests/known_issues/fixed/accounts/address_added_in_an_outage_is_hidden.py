"""An address whose addition got no answer is listed, and a reset of the password ends it for good.

Half of the partitions have no majority while eight addresses are added. With `--control` all have one.
"""

import asyncio

from ops import CONTROL, run
from outage import staged
from promises.client import request

ADDRESSES = [f"intruder{n}@mail.example" for n in range(8)]


async def main() -> list[str]:
    async with staged(log=1, sync=1) as stage:
        cluster, ann = stage.cluster, await stage.user()
        if not CONTROL:
            await stage.strike()
        added = await asyncio.gather(*(cluster.admin("accounts", "add-email", ann.user, it) for it in ADDRESSES))
        assert CONTROL or any(code for code, _ in added), "no address is on a partition that is down"
        _, listed = await cluster.admin("accounts", "emails", ann.user)
        code, said = await cluster.admin("accounts", "reset-password", ann.user, stdin=b"her new password\n")
        await stage.heal()
        # This waits for the jobs that the outage has held up.
        await cluster.must("accounts", "add-email", ann.user, "ann@mail.example")

        async def opens(address: str) -> bool:
            login = {"type": "m.login.password", "user": address, "password": "her new password"}
            return (await request(stage.session, "POST", f"{ann.url}/_matrix/client/v3/login", "", login)).status == 200

        assert await opens("ann@mail.example")
        wrong = {
            f"in the outage, `emails` gave {listed!r}": sorted(listed.split()) != ADDRESSES,
            f"`reset-password` gave {said!r}": code != 0 or not all(it in said for it in ADDRESSES),
            "an address is hers after the reset": any(await asyncio.gather(*map(opens, ADDRESSES))),
        }
        return [what for what, holds in wrong.items() if holds]


run(main)

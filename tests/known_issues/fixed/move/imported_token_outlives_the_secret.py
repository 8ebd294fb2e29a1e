"""After `secret drop-old`, the old secret admits nobody, so neither may a token that follows from it alone.

1. The operator imports Ann, and her client uses the token.
2. With a copy of the keys, the same import on another, empty cluster prints a token. It never talks to the real one.
3. The secret is changed as the runbook says. The real cluster must refuse that token.

With --control Ann is imported after the change.
"""

import asyncio

from ops import CONTROL, Site, run, sites
from promises.client import Device
from restoring import twin_of


async def import_ann(site: Site) -> str:
    output = await site.must("accounts", "import", "-", stdin=b"ann\n")
    return next(line.split("\t")[2] for line in output.splitlines() if line.startswith("@ann:"))


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        await real.launch("node-1")
        twin_of(real, twin, "")
        if not CONTROL:
            await import_ann(real)
        for step in ("add", "drop-old"):
            await real.must("secret", step)
            real.hand_out()
            await asyncio.sleep(2.5)
        await real.in_order()
        if CONTROL:
            await import_ann(real)
        twin.start()
        await twin.in_order()
        reply = await Device(real.session, real.urls[0], "", "", await import_ann(twin)).call("GET", "/account/whoami")
        return [f"a token made from the dropped secret is accepted: {reply}"] * (reply.status == 200)


run(main)

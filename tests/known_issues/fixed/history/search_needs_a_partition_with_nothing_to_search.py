"""A partition without a majority holds up only those who need it.

Bob has only declined an invite on a dead partition. His sync works, and so must his search. With `--control` he was never invited.
"""

import asyncio

from cases import CONTROL, run
from lone import search
from ops import in_room, say
from outage import staged


async def case() -> str | None:
    async with staged(log=1, sync=1) as stage:
        host, bob = await stage.user(), await stage.user()
        lost, his = await stage.room(host, doomed=True), await stage.room(bob)
        await say(bob, his, "needle")
        if not CONTROL:
            await host.must("POST", in_room(lost, "invite"), {"user_id": bob.user})
            await bob.must("POST", in_room(lost, "leave"), {})
        await bob.sync()
        await asyncio.sleep(15)
        await stage.strike(3)
        await bob.insist("GET", "/sync?timeout=0")
        return None if (reply := await search(bob, "needle")).status == 200 else f"his search gets {reply}"


run(case)

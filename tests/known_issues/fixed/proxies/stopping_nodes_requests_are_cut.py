"""A node that is told to stop closes its port, and then finishes the requests under way. HAProxy must let it.

It must still cut the requests of a node that has stalled, which is all that `--control` tries.
"""
# Also: haproxy-oldest

import asyncio

from cases import CONTROL, run
from proxy_kit import CLIENT, chained


async def case() -> str | None:
    async with chained() as chain:
        client = await chain.send("POST", f"{CLIENT}/join/held")
        chain.stalled.add((await chain.arrivals.get()).node)
        assert (await client.outcome())[0] != 200
    if CONTROL:
        return None
    async with chained() as chain:
        client = await chain.send("POST", f"{CLIENT}/join/held")
        arrival = await chain.arrivals.get()
        chain.servers[arrival.node].close()
        while f"{arrival.node} is DOWN" not in (chain.folder / "haproxy.log").read_text():
            await asyncio.sleep(0.05)
        await asyncio.sleep(0.3)
        arrival.link.answer(200)
        return None if (outcome := await client.outcome())[0] == 200 else f"the join got {outcome}"


run(case)

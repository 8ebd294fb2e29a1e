"""A node keeps a write behind later ones only if it learns that the client has given up. So the proxies must pass a close on.

With `--control` the client's connection stays open, and the node's must too.
"""
# Also: haproxy-oldest
# Also: nginx
# Also: nginx,haproxy
# Also: nginx,haproxy-oldest

import asyncio

from cases import CONTROL, run
from proxy_kit import CLIENT, chained


async def case() -> str | None:
    async with chained() as chain:
        for path in "/user/ann/account_data/held", "/rooms/r/send/m.room.message/held":
            client = await chain.send("PUT", CLIENT + path)
            ending = asyncio.create_task((await chain.arrivals.get()).link.ended())
            if not CONTROL:
                client.writer.close()
            has_ended = bool((await asyncio.wait([ending], timeout=1 if CONTROL else 30))[0])
            if has_ended == CONTROL:
                return f"the node's connection for {path} {'ends' if has_ended else 'outlives that of the client'}"
    return None


run(case)

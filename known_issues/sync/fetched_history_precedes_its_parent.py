"""`/messages` has no event before its own parent.

Bob's server has A <- B <- C, and C also cites A. It cannot give A or B, and sends C. It then sends A, and B is fetched when Ann pages.
With `--control` both are fetched.
"""

import aiohttp
from common import CONTROL, CannotTell, federated, run


async def case(session: aiohttp.ClientSession) -> str | None:
    async with federated(session) as it:
        a = it.message(it.tip, "A")
        b = it.message(a, "B")
        c = it.peer.build([a, b], it.bob, None, {"body": "C"})
        it.withhold(a)
        it.withhold(b)
        await it.deliver(c)
        it.peer.graph.add(a)
        it.peer.graph.add(b)
        if not CONTROL:
            await it.deliver(a)
        await it.ann.must("GET", f"/rooms/{it.room}/messages?dir=b&limit=100")
        page = await it.ann.must("GET", f"/rooms/{it.room}/messages?dir=f&limit=100")
        order = [event["content"]["body"] for event in page["chunk"] if "body" in event["content"]]
        if sorted(order) != list("ABC"):
            raise CannotTell(f"/messages has {order}")
        return f"/messages has the order {order}" if order != list("ABC") else None


run(case)

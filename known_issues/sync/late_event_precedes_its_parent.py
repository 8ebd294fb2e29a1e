"""`/messages` has no event before its own parent.

Bob's server has A <- B <- C, and cannot give B. It sends A and C together, and B later. With `--control` it can give B at once.
"""

from common import CONTROL, CannotTell, federated, run


async def case(session):
    async with federated(session) as it:
        a = it.message(it.tip, "A")
        b = it.message(a, "B")
        c = it.message(b, "C")
        if not CONTROL:
            it.withhold(b)
        await it.deliver(a, c)
        await it.deliver(b)
        page = await it.ann.must("GET", f"/rooms/{it.room}/messages?dir=f&limit=100")
        order = [event["content"]["body"] for event in page["chunk"] if "body" in event["content"]]
        if sorted(order) != list("ABC"):
            raise CannotTell(f"/messages has {order}")
        return f"/messages has the order {order}" if order != list("ABC") else None


run(case)

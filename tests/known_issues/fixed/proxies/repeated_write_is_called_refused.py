"""A 429 says that a write had no effect. So no proxy may pass one on for a write that an earlier sync node may have taken.

The first node to get a write drops the connection, as one that dies does, and the next is overloaded. `--control` drops nothing.
"""
# Also: haproxy-oldest
# Also: nginx
# Also: nginx,haproxy
# Also: nginx,haproxy-oldest

from cases import CONTROL, run
from proxy_kit import CLIENT, Arrival, chained


async def case() -> str | None:
    async with chained() as chain:
        for drops in not CONTROL, False:
            client = await chain.send("PUT", f"{CLIENT}/rooms/r/send/m.room.message/held")
            if drops:
                (await chain.arrivals.get()).link.writer.close()
            while isinstance(outcome := await chain.repeat_or_outcome(client), Arrival):
                outcome.link.answer(429)
                outcome.link.writer.close()
            if outcome[0] != (503 if drops else 429):
                return f"a write that {'a' if drops else 'no'} sync node had taken got {outcome}"
            await chain.until_served()
    return None


run(case)

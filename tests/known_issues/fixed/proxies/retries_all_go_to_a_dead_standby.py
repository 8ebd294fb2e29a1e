"""HAProxy finds a sync node for a request whose owner and standby have both died, before any check has failed.

The first two of four nodes to get the request drop it each time. With `--control` only the first does.
"""
# Also: haproxy-oldest

from cases import CONTROL, run
from proxy_kit import CLIENT, Arrival, chained


async def case() -> str | None:
    async with chained(4) as chain:
        client, tried = await chain.send("PUT", f"{CLIENT}/rooms/r/send/m.room.message/held"), list[str]()
        while isinstance(outcome := await chain.repeat_or_outcome(client), Arrival):
            tried.append(outcome.node)
            if len(set(tried)) > (1 if CONTROL else 2):
                outcome.link.answer(200)
            outcome.link.writer.close()
        return None if outcome[0] == 200 else f"it went to {tried}, and got {outcome}"


run(case)

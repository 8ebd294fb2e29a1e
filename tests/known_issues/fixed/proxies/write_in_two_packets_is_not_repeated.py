"""HAProxy sends a write with a transaction id again when its node drops it, also if the body came later than the head.

With `--control` they come together.
"""
# Also: haproxy-oldest

import asyncio

from cases import CONTROL, run
from proxy_kit import CLIENT, Arrival, chained


async def case() -> str | None:
    async with chained() as chain:
        for path in "/rooms/r/send/a", "/rooms/r/redact/e", "/rooms/r/delayed_event/a", "/sendToDevice/a":
            client = await chain.send("PUT", f"{CLIENT}{path}/held", is_whole=CONTROL)
            if not CONTROL:
                await asyncio.sleep(0.2)
                client.writer.write(b"{}")
            (await chain.arrivals.get()).link.writer.close()
            if not isinstance(outcome := await chain.repeat_or_outcome(client), Arrival):
                return f"{path} got {outcome}"
    return None


run(case)

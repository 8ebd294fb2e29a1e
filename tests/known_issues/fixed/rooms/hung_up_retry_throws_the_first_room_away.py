"""For five minutes after an error or a hang-up, a retried `createRoom` gets what the first try made (Once).

Three users hang up once their rooms have been made. Those rooms' stores are paused, and they hang up on a second try. The stores resume
after 8 s, and once all is in order they send a third. The fault is that it makes another room. With `--control` there is no second.
"""

import asyncio

from cases import CONTROL, verdict
from unanswered import unanswered


async def main() -> tuple[bool, str]:
    async with unanswered(3) as (stage, askers):
        await asyncio.sleep(1)
        for store in stage.trio:
            store.pause()
        statuses = [] if CONTROL else await asyncio.gather(*(it.ask(0.4) for it in askers))
        assert 200 not in statuses
        await asyncio.sleep(8)
        for store in stage.trio:
            store.resume()
        await stage.cluster.in_order()
        seen = [(await it.insist(), await it.count_rooms()) for it in askers]
        return set(seen) != {(200, 1)}, f"each one's status and number of rooms: {seen}"


verdict(main)

"""For five minutes after an error or a hang-up, a retried `createRoom` gets what the first try made (Once).

Six users hang up once their rooms have been made. Those rooms' stores are paused, and they hang up on a second try and send a third.
The fault is that the second takes the room, so that the third makes another, or here finds its own alias in use. With `--control`
there is no second.
"""

import asyncio

from cases import CONTROL, verdict
from unanswered import unanswered


async def main() -> tuple[bool, str]:
    async with unanswered(6, with_alias=True) as (stage, askers):
        await asyncio.sleep(1)
        for store in stage.trio:
            store.pause()
        statuses = [0] * len(askers) if CONTROL else await asyncio.gather(*(it.ask(0.4) for it in askers))
        assert 200 not in statuses
        third = asyncio.gather(*(it.insist() for it in askers))
        await asyncio.sleep(0.4)
        for store in stage.trio:
            store.resume()
        seen = [(status, await it.count_rooms()) for status, it in zip(await third, askers, strict=True)]
        return set(seen) != {(200, 1)}, f"each one's status and number of rooms: {seen}"


verdict(main)

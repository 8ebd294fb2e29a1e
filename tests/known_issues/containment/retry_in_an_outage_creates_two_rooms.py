"""For five minutes after an error or a hang-up, a retried `createRoom` gets what the first try made (Once).

Ann hangs up once her room has been made. Its partition loses its majority, and she tries again. The fault is that she has two rooms
once that is back. With `--control` no store is killed.
"""

from cases import CONTROL, verdict
from unanswered import unanswered


async def main() -> tuple[bool, str]:
    async with unanswered() as (stage, [ann]):
        await stage.strike(0 if CONTROL else 2)
        assert await ann.insist() == 200
        await stage.heal()
        rooms = await ann.count_rooms()
        return rooms > 1, f"Ann has {rooms} rooms"


verdict(main)

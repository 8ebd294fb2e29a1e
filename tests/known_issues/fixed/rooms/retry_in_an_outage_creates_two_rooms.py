"""For five minutes after an error or a hang-up, a retried `createRoom` gets what the first try made (Once).

Ann hangs up once her room has been made. Its partition loses its majority, and she tries again. That gets 503, while a request for
another room is served. The fault is that she has a room too many once the partition is back and she has tried again.
With `--control` no store is killed.
"""

from cases import CONTROL, verdict
from unanswered import Asker, unanswered


async def main() -> tuple[bool, str]:
    async with unanswered() as (stage, [ann]):
        await stage.strike(0 if CONTROL else 2)
        status = await ann.ask(120)
        assert status in (200, 503), status
        assert await Asker(ann.user, {"name": "Another"}).insist() == 200
        await stage.heal()
        assert status == 200 or await ann.insist() == 200
        rooms = await ann.count_rooms()
        return rooms != 2, f"Ann asked for two rooms, and has {rooms}"


verdict(main)

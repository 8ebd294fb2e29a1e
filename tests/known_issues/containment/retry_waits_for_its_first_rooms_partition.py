"""An unavailable partition affects only those who need its rooms or accounts (docs/promises.md).

Ann hangs up once her room has been made. Its partition loses its majority, and she tries again. The fault is that she gets 503, while a
request for another room is served. With `--control` no store is killed.
"""

from cases import CONTROL, verdict
from unanswered import Asker, unanswered


async def main() -> tuple[bool, str]:
    async with unanswered() as (stage, [ann]):
        await stage.strike(0 if CONTROL else 2)
        status = await ann.ask(120)
        assert status in (200, 503), status
        assert await Asker(ann.user, {"name": "Another"}).insist() == 200
        return status == 503, f"Ann's retry got {status}"


verdict(main)

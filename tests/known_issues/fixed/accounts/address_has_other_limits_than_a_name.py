"""An account's email addresses share one allowance of guesses, and those do not keep its owner out from where she uses it.

Strangers guess by two addresses, and then by the others. With `--control` they use only the name.
"""

from guess_kit import ADDRESSES, strangers
from ops import CONTROL, run
from promises.client import PASSWORD

HOME, NAMES = "192.0.2.1", ["ann"] * 20 if CONTROL else ADDRESSES


async def main() -> list[str]:
    async with strangers(ADDRESSES) as they:
        assert await they.call("GET", "/devices", HOME) == 200
        for name in NAMES[:2]:
            await they.guess_until_refused(name)
        own = await they.log_in(NAMES[1], PASSWORD, HOME)
        checked = (await they.guess_right(NAMES[2:])).count(200)
        wrong = {
            f"her own login gets {own}": own != 200,
            f"{checked} further passwords are checked": checked > they.regained(),
        }
        return [what for what, holds in wrong.items() if holds]


run(main)

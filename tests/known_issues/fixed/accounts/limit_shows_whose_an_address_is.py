"""Guesses at an email address bring no 429 on its account's name, which would show a stranger whose it is.

With `--control` the address is nobody's.
"""

from guess_kit import ADDRESSES, strangers
from ops import CONTROL, run


async def main() -> list[str]:
    async with strangers(ADDRESSES[:1]) as they:
        await they.guess_until_refused(ADDRESSES[CONTROL])
        refused = (await they.guess_right(["ann"] * 20)).count(429)
        return [f"{refused} logins by her name get 429"] * bool(refused)


run(main)

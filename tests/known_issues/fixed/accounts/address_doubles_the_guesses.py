"""Guesses at one account's password have one limit (limits.md).

Strangers use up that of the name, and go on by its email addresses. With `--control` they go on by the name.
"""

from guess_kit import ADDRESSES, strangers
from ops import CONTROL, run


async def main() -> list[str]:
    async with strangers(ADDRESSES) as they:
        await they.guess_until_refused("ann")
        checked = (await they.guess_right((["ann"] * 20 if CONTROL else ADDRESSES) * 2)).count(200)
        return [f"{checked} further passwords are checked"] * (checked > they.regained())


run(main)

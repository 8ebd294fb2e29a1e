"""Guesses at one account's password have one limit (limits.md).

Strangers use up that of the name, and go on by an email address. With `--control` they go on by the name.
"""

from guess_kit import ADDRESSES, strangers
from ops import CONTROL, run


async def main() -> list[str]:
    async with strangers(ADDRESSES[:1]) as they:
        await they.guess_until_refused("ann")
        allowed = they.regained()
        checked = (await they.guess_right(["ann" if CONTROL else ADDRESSES[0]] * 45)).count(200)
        return [f"{checked} further passwords are checked"] * (checked > (they.regained() if CONTROL else allowed))


run(main)

"""Guesses at a name do not change the work for logins by its email addresses, which a stranger could time (email.md).

He would time a login of his own that waits behind them, so this counts the checks. With `--control` he guesses at another name.
"""

import asyncio

from guess_kit import ADDRESSES, strangers
from ops import CONTROL, run


async def main() -> list[str]:
    async with strangers(ADDRESSES) as they:
        await they.guess_until_refused("bob" if CONTROL else "ann")
        await asyncio.gather(*they.guesses)

        async def checks_for(addresses: list[str]) -> int:
            before = they.passwords_checked()
            answers = await asyncio.gather(*(they.log_in(it, "wrong", f"203.0.113.{n}") for n, it in enumerate(addresses)))
            assert set(answers) == {403}, answers
            return they.passwords_checked() - before

        hers, nobodys = await checks_for(ADDRESSES), await checks_for([f"not-{it}" for it in ADDRESSES])
        assert nobodys == len(ADDRESSES), nobodys
        return [f"{hers} guesses at her addresses are checked, and {nobodys} at nobody's"] * (hers != nobodys)


run(main)

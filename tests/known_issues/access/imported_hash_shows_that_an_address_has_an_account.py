"""A guess at an email address is the same work whether or not it has an account, or a stranger could time that (email.md).

Ann was imported with a costly hash. This counts the node's CPU ticks. With `--control` she has no password.
"""

import asyncio
import json
from pathlib import Path

import aiohttp
from guess_kit import ADDRESSES, Strangers
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,), aiohttp.ClientSession() as session:
        await site.launch("node-1")
        file, addresses = site.folder / "people.json", ADDRESSES[:4]
        file.write_text(json.dumps({"user": "ann"} | ({} if CONTROL else {"password_hash": "$2b$14$" + "." * 53})))
        await site.must("accounts", "import", file)
        for address in addresses:
            await site.must("accounts", "add-email", "ann", address)
        they, stat = Strangers(await site.user("eve"), session), Path(f"/proc/{site.nodes['node-1'].process.pid}/stat")

        def ticks() -> int:
            return sum(map(int, stat.read_text().rpartition(")")[2].split()[11:13]))

        async def ticks_for(guessed: list[str]) -> int:
            before = ticks()
            assert set(await asyncio.gather(*(they.log_in(it, "wrong", "203.0.113.1") for it in guessed))) == {403}
            return ticks() - before

        hers, nobodys = await ticks_for(addresses), await ticks_for([f"not-{it}" for it in addresses])
        return [f"guesses at her addresses take {hers} ticks, and at nobody's {nobodys}"] * (hers > 2 * nobodys + 50)


run(main)

"""A partition without a majority holds up only those who need it, so a removal at the provider still ends others' sessions.

Two of five stores die while the provider answers an inquiry about Ann, whose partition they held. Bob's partition is well.
The provider removes him. With --control no store dies.
"""

import asyncio

from histories import Moment
from ops import CONTROL, run
from recovering import status
from sign_on_kit import RefreshTokens, cluster, is_signed_out, log_in_by_provider


async def main() -> list[str]:
    async with cluster(tokens := RefreshTokens(), "log-1 store-1 store-2 store-3 store-4 store-5 sync-1") as (site, url):
        places = Moment({it["name"]: set(it["replicas"]) for it in (await status(site))["groups"]}, [], 0)
        pair, asked = set(sorted(places.holders_of("@ann:tern.test"))[:2]), asyncio.Event()
        name = next(it for it in map("bob{}".format, range(99)) if not pair <= places.holders_of(f"@{it}:tern.test"))
        bob = await log_in_by_provider(site, url, name)
        tokens.next_scope += " ann"
        await log_in_by_provider(site, url, "ann")

        async def meanwhile() -> None:
            if not [*tokens.scopes.values()][-1].endswith("ann"):
                tokens.before_next_answer = meanwhile
                return
            if not CONTROL:
                site.kill(*pair)
            asked.set()

        tokens.before_next_answer = meanwhile
        await asyncio.wait_for(asked.wait(), 120)
        tokens.scopes.clear()
        return ["Bob's token still works"] * (not await is_signed_out(bob, 200))


run(main)

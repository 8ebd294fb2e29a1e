"""An outage ends no session (docs/sign-on.md). A provider replaces a refresh token, and its proxy answers 502 instead.

With --control the answer arrives.
"""

from aiohttp import web
from ops import CONTROL, run
from sign_on_kit import RefreshTokens, cluster, log_in_by_provider


async def lose() -> None:
    raise web.HTTPBadGateway


async def main() -> list[str]:
    async with cluster(tokens := RefreshTokens()) as (site, url):
        await log_in_by_provider(site, url, "ann")
        tokens.before_next_answer = None if CONTROL else lose
        is_kept = await tokens.is_next_good() and await tokens.is_next_good()
        return ["the spent token's refusal passes for a removal"] * (not is_kept)


run(main)

"""An authorization code that comes again with its PKCE proof ends the session that it started.

A code is exchanged, and again six minutes later (the node's clock is put forward). In the control four minutes pass.
"""

from door_kit import at_minute, node, post, status_of
from ops import CONTROL, run
from sign_on_kit import authorize, exchange


async def main() -> list[str]:
    async with node(clock=True) as (site, url):
        await site.user("ann")
        form = await authorize(site, url, "ann", "PHONE")
        token = (await exchange(site, url, form))["access_token"]
        await at_minute(site, 4 if CONTROL else 6)
        assert await status_of(site, token) == 200
        print(await post(site, "token", data=form))
        return ["the session goes on after its code came again"] * (await status_of(site, token) == 200)


run(main)

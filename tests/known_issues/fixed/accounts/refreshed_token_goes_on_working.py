"""An access token ends once its successor has been used.

With `--control` the session is logged out instead.
"""

from dataclasses import replace

from door_kit import status_of
from ops import CONTROL, run, sites
from promises.client import PASSWORD


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        identifier = {"type": "m.id.user", "user": "ann"}
        login = {"type": "m.login.password", "identifier": identifier, "password": PASSWORD, "refresh_token": True}
        old = await ann.must("POST", "/login", login)
        new = await ann.must("POST", "/refresh", {"refresh_token": old["refresh_token"]})
        ann = replace(ann, token=new["access_token"])
        await (ann.must("POST", "/logout", {}) if CONTROL else ann.must("GET", "/account/whoami"))
        return ["the old token works"] * (await status_of(site, old["access_token"]) == 200)


run(main)

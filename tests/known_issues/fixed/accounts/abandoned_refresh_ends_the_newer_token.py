"""An abandoned write never lands over a later acknowledged one, and an access token lasts its time.

Ann's refresh goes to a paused worker. She hangs up, and asks again at the other, which gives her a token for a minute. The worker resumes
32 s later. Her token must still work. The control sends the paused worker nothing.
"""

import asyncio
from dataclasses import replace

from ops import run
from sign_on_kit import authorize, cluster, exchange, held_at_paused_worker


async def main() -> list[str]:
    async with cluster(settings="[sign_on]\ntoken_lifetime_s = 60\n") as (site, url):
        ann = await site.user("ann")
        code = await authorize(site, url, "ann", "PHONEDEVICE")
        first = await exchange(site, url, code)
        form = {"client_id": code["client_id"], "grant_type": "refresh_token", "refresh_token": first["refresh_token"]}
        async with held_at_paused_worker(site, "token", form):
            ann = replace(ann, token=(await exchange(site, url, form))["access_token"])
            await asyncio.sleep(32)
            await ann.must("GET", "/account/whoami")
        reply = await ann.call("GET", "/account/whoami")
        return [f"her newest token gets {reply}"] * (reply.status != 200)


run(main)

"""A refreshable access token lasts `token_lifetime_s`, and then gets 401.

With a lifetime of 60 s, a poll with a long `timeout` is parked under such a token. Half a minute after the token has expired,
and other requests with it get 401, a message is written. The poll must not bring it.

--control begins the poll after the token has expired.
"""

import asyncio
from dataclasses import replace

from ops import CONTROL, run, say, sites
from promises.client import Reply


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", edit=lambda plan: plan + "[sign_on]\ntoken_lifetime_s = 60\n")
        ann = await site.user("ann")
        room = await ann.create_room()
        login = await replace(ann, token="").must("POST", "/login", ann.password_auth() | {"refresh_token": True})
        phone = replace(ann, token=login["access_token"])
        path = f"/sync?timeout=3600000&since={(await phone.sync())['next_batch']}"

        async def poll() -> Reply:
            await asyncio.sleep(70 if CONTROL else 0)
            return await phone.call("GET", path, patience=120)

        polling = asyncio.create_task(poll())
        await asyncio.sleep(90)
        if (reply := await phone.call("GET", "/account/whoami")).status != 401:
            raise RuntimeError(f"the token has not expired: {reply}")
        await say(ann, room, "a secret")
        reply = await polling
        print("the poll gets", reply.status)
        return ["a token gets a message that was written 30 s after it expired"] * ("a secret" in str(reply.body))


run(main)

"""The admin password does not give the token of a session that is in use.

An account is imported with a device and used, and then imported again. With `--control` the device logs out in between.
"""

from ops import CONTROL, run, sites
from promises.client import Device


async def main():
    async with sites() as (site,):
        await site.launch("node-1")
        await site.user("ann")
        batch = {"accounts": [{"user": "bot", "devices": ["CRON"]}]}
        (account,) = (await site.admin_post("/accounts", batch))[1]["accounts"]
        bot = Device(site.session, site.urls[0], account["user_id"], "CRON", account["devices"][0]["access_token"])
        await bot.create_room()
        if CONTROL:
            await bot.must("POST", "/logout", {})
        return ["the second import gives the live token"] * (bot.token in str(await site.admin_post("/accounts", batch)))


run(main)

"""The admin API answers no bridge that acts as a user other than its bot.

A bridge logs in as Ann. The operator makes her an admin. The bridge's token must not be able to set Bob's password.
With --control she is made an admin first, and the bridge then tries to log in.
"""

from ops import CONTROL, run, sites
from promises.client import request
from restoring import logged_in_by, new_bridge


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        _, bob, bridge = await site.user("ann"), await site.user("bob"), await new_bridge(site, "@ann:.*")
        if CONTROL:
            await site.must("accounts", "make-admin", "ann")
        try:
            puppet = await logged_in_by(bridge, "ann")
        except RuntimeError as refusal:
            if CONTROL and "403" in str(refusal):
                return []
            raise
        await site.admin("accounts", "make-admin", "ann")
        url = f"{site.urls[0]}/_synapse/admin/v1/reset_password/{bob.user}"
        reply = await request(site.session, "POST", url, puppet.token, {"new_password": "the bridge's choice"})
        return ["the token that the bridge got for Ann sets Bob's password"] * (reply.status == 200)


run(main)

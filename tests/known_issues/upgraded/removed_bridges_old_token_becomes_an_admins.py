"""A token that a bridge got for a user never has an admin's power (docs/admin-api.md).

1. On the last release a bridge logs in as Ann. The node is upgraded, and the upgrade is finalized.
2. Ann is made an admin. The bridge's token gets 403 from the admin API.
3. The operator stops trusting the bridge, and removes it. The token must still not set Bob's password.

With --control the bridge stays. LAST_RELEASE names the last release.
"""

# Begins on 0.4.0 too.

import os

from door_kit import log_in
from ops import CONTROL, run, sites
from promises.client import request
from restoring import logged_in_by, new_bridge


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        _, bob, bridge = await site.user("ann"), await site.user("bob"), await new_bridge(site, "@ann:.*")
        puppet = await logged_in_by(bridge, "ann")
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await site.must("finalize")
        await site.must("accounts", "make-admin", "ann")
        url, body = f"{site.urls[0]}/_synapse/admin/v1/reset_password/{bob.user}", {"new_password": "the bridge's choice"}
        assert (await request(site.session, "POST", url, puppet.token, body)).status == 403
        if not CONTROL:
            print(await site.must("bridges", "remove", "relay"))
        print(await request(site.session, "POST", url, puppet.token, body))
        is_in = (await log_in(site, "bob", body["new_password"])).status == 200
        return ["once the bridge is removed, the token that it got for Ann sets Bob's password"] * is_in


run(main)

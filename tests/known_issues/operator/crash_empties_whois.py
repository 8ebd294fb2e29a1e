"""`whois` lists the addresses from which a user has come (moderation.md).

Ann makes a request at a sync node, which is then killed. With `--control` it is stopped in order.
"""

from cases import CONTROL, run
from forkcheck.common import escape
from ops import sites
from warden_kit import new_admin


async def case() -> str | None:
    async with sites() as (site,):
        await site.launch("log-1", "store-1", "sync-1")
        admin, ann = await new_admin(site), await site.user("ann")
        addresses = ["192.0.2.7", "192.0.2.8"]
        for address in addresses:
            headers = {"Authorization": f"Bearer {ann.token}", "X-Forwarded-For": address}
            async with site.session.get(f"{site.urls[0]}/_matrix/client/v3/devices", headers=headers) as got:
                assert got.status == 200
        await site.stop("sync-1") if CONTROL else site.kill("sync-1")
        site.start("sync-1")
        await site.in_order()
        await site.listening()
        known = await admin.insist("GET", f"/admin/whois/{escape(ann.user)}")
        return None if all(it in str(known) for it in addresses) else f"whois gives {known}"


run(case)

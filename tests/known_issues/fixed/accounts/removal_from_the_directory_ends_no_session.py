"""A session ends soon after the entry in the directory that it rests on.

With `--control` she also logs out.
"""

from door_kit import BASE, add_entry, edit, log_in, node, status_of
from ops import CONTROL, run
from promises.client import eventually, request


async def main() -> list[str]:
    async with node(ldap=True) as (site, url):
        add_entry(site, "ann")
        token = (await log_in(site, "ann")).body["access_token"]
        edit(site, f"dn: uid=ann,{BASE}\nchangetype: delete\n")
        if CONTROL:
            await request(site.session, "POST", f"{url}/_matrix/client/v3/logout", token, {})

        async def has_ended() -> bool:
            return await status_of(site, token) == 401

        return [] if await eventually(has_ended, 15, 0.5) else ["her token works after her entry was deleted"]


run(main)

"""A script that deletes devices for lack of a `last_seen_ts` must not find one that is in use. With `--control` it asks the client API."""

from cases import CONTROL, run
from forkcheck.common import escape
from lone import lone
from warden_kit import api, new_admin


async def case() -> str | None:
    async with lone() as site:
        admin, ann = await new_admin(site), await site.user("ann")
        await ann.sync()
        listed = await (ann.must("GET", "/devices") if CONTROL else api(admin, "GET", f"/v2/users/{escape(ann.user)}/devices"))
        return None if listed["devices"][0].get("last_seen_ts") else f"the list is {listed}"


run(case)

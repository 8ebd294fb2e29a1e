"""A request over a limit has no effect (limits.md). Ann's first notice is too large. With `--control` none is sent."""

from ops import CONTROL, run, sites
from warden_kit import new_admin, try_api


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        admin, ann = await new_admin(site), await site.user("ann")
        if not CONTROL:
            body = {"user_id": ann.user, "content": {"msgtype": "m.text", "body": "x" * 70000}}
            assert (await try_api(admin, "POST", "/v1/send_server_notice", body)).status == 413
        return ["she has an empty room of notices"] * bool((await ann.must("GET", "/joined_rooms"))["joined_rooms"])


run(main)

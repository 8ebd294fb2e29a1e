"""`whois` lists the addresses of a user's devices (moderation.md). Ann only uploads a file. With `--control` she lists her devices."""

from cases import CONTROL, run
from forkcheck.common import escape
from lone import lone
from warden_kit import api, new_admin


async def case() -> str | None:
    async with lone() as site:
        admin, ann = await new_admin(site), await site.user("ann")
        method, path = ("GET", "client/v3/devices") if CONTROL else ("POST", "media/v3/upload")
        headers = {"Authorization": f"Bearer {ann.token}", "X-Forwarded-For": "192.0.2.7"}
        async with site.session.request(method, f"{ann.url}/_matrix/{path}", data=b"" if CONTROL else b"a file", headers=headers) as got:
            assert got.status == 200
        found = await api(admin, "GET", f"/v1/whois/{escape(ann.user)}")
        return None if "192.0.2.7" in str(found) else f"whois gives {found}"


run(case)

"""A write that its client gave up on never lands over a later, acknowledged one, and a new password holds.

An admin sends `POST /v1/reset_password` with a temporary password to a worker that hangs, gives up after 3 s, and repeats it
at another worker. Ann logs in with it and chooses her own password. Then the first worker goes on.
Only Ann's own password may open the account.

--twice: the resets have the default `logout_devices`, the second sets another password, and Ann does nothing meanwhile.
--control pauses the worker too, but sends it nothing.
"""

# Also: --twice

import sys

from forkcheck.common import escape
from ops import run, sites
from warden_kit import api, given_up_at_paused_worker, log_in, new_admin

TEMPORARY, LATER = "temporary password", "the later password"


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", "sync-1")
        admin, ann = await new_admin(site), await site.user("ann")
        path = f"/v1/reset_password/{escape(ann.user)}"
        reset = {"new_password": TEMPORARY} | ({} if "--twice" in sys.argv else {"logout_devices": False})
        async with given_up_at_paused_worker(site, admin, "POST", path, reset):
            if "--twice" in sys.argv:
                await api(admin, "POST", path, {"new_password": LATER})
            else:
                await api(admin, "POST", path, reset)
                auth = ann.password_auth() | {"password": TEMPORARY}
                await ann.must("POST", "/account/password", {"new_password": LATER, "auth": auth})
        old, new = [(await log_in(site, "ann", it)).status for it in (TEMPORARY, LATER)]
        print(f"the abandoned password gets {old}, and the later one {new}")
        if not {old, new} <= {200, 403}:
            raise RuntimeError("a login failed")
        return ["the abandoned password opens the account"] * (old == 200) + ["the later password is refused"] * (new == 403)


run(main)

"""A reset password needs 8 characters (docs/runbook.md), and a change that gets 200 takes effect.

An admin resets Ann's password to one character. Then they rename Bob, who is deactivated, in a body that also has `deactivated`.
Each must get 400. With `--control` the password is empty, and the second body has only the name.
"""

from admin_kit import NEAR, api, new_admin, try_api
from fed import CONTROL, main, network
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net:
        admin, ann, bob = await new_admin(net), await net.user(NEAR, "ann"), await net.user(NEAR, "bob")
        reset = await try_api(admin, "POST", f"/v1/reset_password/{escape(ann.user)}", {"new_password": "" if CONTROL else "a"})
        await api(admin, "POST", f"/v1/deactivate/{escape(bob.user)}", {})
        change = {"displayname": "Gone"} | ({} if CONTROL else {"deactivated": True})
        renamed = await try_api(admin, "PUT", f"/v2/users/{escape(bob.user)}", change)
        wrong = ["a password of one character is taken"] * (reset.status == 200)
        wrong += ["a new name gets 200 and is dropped"] * (renamed.status == 200 and renamed.body["displayname"] != "Gone")
        return "; ".join(wrong) or None


main(case)

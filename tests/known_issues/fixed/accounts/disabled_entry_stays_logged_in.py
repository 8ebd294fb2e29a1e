"""With the default `filter`, a session ends once its entry in the directory is disabled.

Bob's entry is only locked out after wrong passwords, and he must stay. With `--control` Ann's entry is deleted.
"""

from door_kit import BASE, add_entry, edit, log_in, node, status_of
from ops import CONTROL, run
from promises.client import eventually


async def main() -> list[str]:
    async with node(ldap=True) as (site, _):
        tokens = {}
        for name in "bob", "ann":
            add_entry(site, name)
            tokens[name] = (await log_in(site, name)).body["access_token"]
        lock = "changetype: modify\nadd: pwdAccountLockedTime\npwdAccountLockedTime: {}\n"
        edit(site, f"dn: uid=bob,{BASE}\n" + lock.format("20270101000000Z"))
        edit(site, f"dn: uid=ann,{BASE}\n" + ("changetype: delete\n" if CONTROL else lock.format("000001010000Z")))

        async def has_ended() -> bool:
            return await status_of(site, tokens["ann"]) == 401

        if not await eventually(has_ended, 70, 0.5):
            return ["her token works after her entry was disabled"]
        return ["a lockout has ended his session"] * (await status_of(site, tokens["bob"]) != 200)


run(main)

"""The directory says whether its people may log in, and `reset-password` must not silently end that.

Ann logs in by LDAP. The operator runs `accounts reset-password ann`. Her entry is then deleted, and she tries that password.
A refusal, or an answer that names the directory, passes. The control leaves the reset out.
"""

from door_kit import BASE, add_entry, edit, log_in, node
from ops import CONTROL, run


async def main() -> list[str]:
    async with node(ldap=True) as (site, _):
        add_entry(site, "ann")
        assert (await log_in(site, "ann")).status == 200
        if not CONTROL:
            _, said = await site.admin("accounts", "reset-password", "ann", stdin=b"a new password\n")
            print(said)
            if "directory" in said or "ldap" in said.lower():
                return []
        faults = ["her LDAP password is refused"] * ((await log_in(site, "ann")).status != 200)
        edit(site, f"dn: uid=ann,{BASE}\nchangetype: delete\n")
        return faults + ["she logs in after her entry was deleted"] * ((await log_in(site, "ann", "a new password")).status == 200)


run(main)

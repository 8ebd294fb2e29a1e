"""After a restore that went too far back, a nearer one keeps what either later history has ended.

1. A backup is taken. Ann logs in on a phone and a tablet, Bob and Cy register, and a second is taken.
2. Ann logs the phone out, and Bob's password is changed. The first backup is restored.
3. There Bob's password is changed again, and Cy logs out. The second is restored.

The tablet must work, and nothing that was ended. With --control step 2 restores the second backup too.
"""

from door_kit import log_in, status_of
from keeping_kit import archived, with_archive
from ops import CONTROL, Site, run, sites


async def go_back(site: Site, backup: str) -> None:
    await archived(site)
    await site.stop()
    site.wipe("node-1")
    print(await site.must("restore", site.folder / backup, "--take-over", on="node-1"))
    site.start()
    await site.in_order()


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        await site.must("backup", site.folder / "first")
        phone, tablet, _, cy = await ann.another(), await ann.another(), await site.user("bob"), await site.user("cy")
        await site.must("backup", site.folder / "second")
        await phone.must("POST", "/logout", {})
        await site.must("accounts", "reset-password", "bob", stdin=b"the second password")
        await go_back(site, "second" if CONTROL else "first")
        await site.must("accounts", "reset-password", "bob", stdin=b"the third password")
        await cy.must("POST", "/logout", {})
        await go_back(site, "second")
        tokens = [await status_of(site, it.token) for it in (ann, tablet, phone, cy)]
        logins = [(await log_in(site, "bob", f"the {it} password")).status for it in ("second", "third")]
        return [f"the tokens get {tokens}, and the passwords {logins}"] * (tokens + logins != [200, 200, 401, 401, 403, 200])


run(main)

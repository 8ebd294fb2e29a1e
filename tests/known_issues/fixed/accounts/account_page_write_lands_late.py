"""Never late: a write that its client gave up on does not land over that user's later, acknowledged write to the same key.

1. Ann saves a display name on the account page. The worker is paused, and her browser hangs up after 3 s.
   She saves another name at a second worker. The first resumes. The later name must stand.
2. She presses "Sign out" for a device, again at the paused worker, and hangs up. She signs it out at the second worker,
   logs in again as that device, and is sent a to-device message. The first resumes. The new login and its message must stay.
"""

from ops import mail, run
from promises.client import PASSWORD
from sign_on_kit import PAGES, Browser, cluster, held_at_paused_worker


async def main() -> list[str]:
    faults = []
    async with cluster() as (site, url):
        ann, browser = await site.user("ann"), Browser(site, url)
        await browser.go(PAGES + "account")
        await browser.press(act="sign-in", name="ann", password=PASSWORD)
        flow, profile = browser.flow, f"/profile/{ann.user}/displayname"
        async with held_at_paused_worker(site, "step", {"flow": flow, "act": "rename", "name": "Old"}, browser.cookie):
            await ann.set_name("New")
            assert (await ann.must("GET", profile))["displayname"] == "New"
        if (name := (await ann.must("GET", profile))["displayname"]) != "New":
            faults.append(f"the acknowledged name 'New' went back to {name!r}")

        login = ann.password_auth() | {"device_id": "PHONE"}
        await ann._start("/login", login)
        async with held_at_paused_worker(site, "step", {"flow": flow, "device": "PHONE"}, browser.cookie):
            await browser.press(device="PHONE")
            assert browser.status == 200, browser.words
            phone = await ann._start("/login", login)
            await mail(ann, phone, "a room key")
        got = await phone.call("GET", "/sync")
        assert got.status in (200, 401), got
        if got.status == 401:
            kept = (await (await ann._start("/login", login)).sync()).get("to_device", {}).get("events", [])
            faults.append(f"the later login was deleted, and {len(kept)} of its 1 acknowledged to-device messages remain")
    return faults


run(main)

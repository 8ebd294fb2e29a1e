"""A removal from the directory ends that person's codes, pages and delayed events (docs/credentials.md, docs/sign-on.md).

Lee schedules a message, logs his only device out, and leaves a browser at "Allow access?". His entry is deleted. 30 s later, after
Mia's deletion at the same moment has long ended her session, he presses Allow, logs in and reads what was said since.
With --control he keeps his device, and all of it is ended.
"""

import asyncio
from urllib.parse import urlencode

from door_kit import BASE, add_entry, edit, log_in, node, post, status_of
from ops import CONTROL, bodies, in_room, run, say
from promises.client import PASSWORD, Device
from sign_on_kit import BACK, PAGES, Browser

GRANT = "urn:ietf:params:oauth:grant-type:device_code"


async def main() -> list[str]:
    async with node(ldap=True) as (site, url):
        ann, people = await site.user("ann"), []
        for name in ("lee", "mia"):
            add_entry(site, name)
            got = (await log_in(site, name)).body
            people.append(Device(site.session, url, got["user_id"], got["device_id"], got["access_token"]))
        lee, mia = people
        room = await ann.create_room(preset="private_chat", invite=[lee.user])
        await lee.must("POST", in_room(room, "join"), {})
        await lee.must("PUT", in_room(room, "delayed_event/m.room.message/1"), {"delay_ms": 25_000, "content": {"body": "parting shot"}})
        if not CONTROL:
            await lee.must("POST", "/logout", {})
        about = {"client_uri": "https://app.test/", "redirect_uris": [BACK], "grant_types": [GRANT, "refresh_token"]}
        client = {"client_id": (await post(site, "register", json=about))["client_id"]}
        code = await post(site, "device", data=client | {"scope": "urn:matrix:client:api:* urn:matrix:client:device:TV"})
        browser = Browser(site, url)
        await browser.go(PAGES + "link?" + urlencode({"code": code["user_code"]}))
        await browser.press(act="sign-in", name="lee", password=PASSWORD)
        for name in ("lee", "mia"):
            edit(site, f"dn: uid={name},{BASE}\nchangetype: delete\n")
        await asyncio.sleep(30)
        assert await status_of(site, mia.token) == 401
        await say(ann, room, "said after his removal")
        faults = ["his delayed message was sent"] * ("parting shot" in await bodies(ann, room))
        await browser.press(act="allow")
        tokens = await post(site, "token", data=client | {"grant_type": GRANT, "device_code": code["device_code"]})
        if "access_token" in tokens:
            read = await bodies(Device(site.session, url, lee.user, "TV", tokens["access_token"]), room)
            faults.append(f"30 s after his removal he gets a new session, and reads {read[-1:]}")
        return faults


run(main)

"""What a user confirms in a browser holds only for the request that the page named (docs/sign-on.md: "for that one purpose").

Ann has no password, and two devices. Her laptop asks to sign a third one out, and she confirms just that at her provider.
Her phone then asks to close and erase the account, and names the laptop's session. Its body is padded beyond 64 KiB.
That must get a challenge, and the account must stay open. With `--control` the body is not padded.
With `--surrogate` it is short, but an unknown field holds half of a surrogate pair.
"""

# Also: --surrogate

import json
import sys
from urllib.parse import urlencode

from fed import main
from ops import CONTROL, Site
from promises.client import Device
from sign_on_kit import PAGES, Browser, cluster, query_of


async def log_in(site: Site, url: str) -> Device:
    browser = Browser(site, url)
    await browser.by_provider(sub="1", preferred_username="ann")
    await browser.press(act="allow")
    body = {"type": "m.login.token", "token": query_of(browser.location)["loginToken"]}
    got = await Device(site.session, url, "", "", "").must("POST", "/login", body)
    return Device(site.session, url, got["user_id"], got["device_id"], got["access_token"])


async def confirm(browser: Browser, session: str) -> str:
    """Returns what the page has asked."""
    await browser.go("/_matrix/client/v3/auth/m.login.sso/fallback/web?" + urlencode({"session": session}))
    asked = query_of(browser.location)
    code = json.dumps({"nonce": asked["nonce"], "sub": "1"}).encode().hex()
    await browser.go(PAGES + "callback/oidc?" + urlencode({"state": asked["state"], "code": code}))
    question = browser.words
    await browser.press(act="allow")
    return question


async def case() -> str | None:
    async with cluster() as (site, url):
        laptop, phone, old = [await log_in(site, url) for _ in range(3)]
        session = (await laptop.call("DELETE", f"/devices/{old.id}", {})).body["session"]
        assert "sign one of your devices out" in await confirm(Browser(site, url), session)
        await laptop.must("DELETE", f"/devices/{old.id}", {"auth": {"session": session}})
        padding = "x" if CONTROL else "\ud800" if "--surrogate" in sys.argv else "x" * 66_000
        body = {"auth": {"session": session}, "erase": True, "padding": padding}
        reply = await phone.call("POST", "/account/deactivate", body)
        after = await laptop.call("GET", "/account/whoami")
        if reply.status == 200 or after.status != 200:
            return f"she confirmed signing a device out; with that, erasing the account got {reply}, and her laptop gets {after}"
        return None


main(case)

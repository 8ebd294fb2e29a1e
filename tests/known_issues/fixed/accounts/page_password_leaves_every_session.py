"""No session outlives a new password, unless its user has asked for that.

Someone who knows Ann's password logs in by OAuth. Ann sets a new one on the account page, with the form's defaults.
That session must have ended. The control changes the password by `/account/password`.
"""

import re

from door_kit import log_in, node, post, status_of
from ops import CONTROL, run
from promises.client import PASSWORD
from sign_on_kit import PAGES, Browser, authorize, exchange


async def main() -> list[str]:
    async with node() as (site, url):
        ann, browser = await site.user("ann"), Browser(site, url)
        form = await authorize(site, url, "ann", "OTHER")
        other = await exchange(site, url, form)
        if CONTROL:
            await ann.must("POST", "/account/password", {"new_password": "a new password", "auth": ann.password_auth()})
        else:
            await browser.go(PAGES + "account")
            await browser.press(act="sign-in", name="ann", password=PASSWORD)
            boxes = [dict(re.findall(r'(\w+)="([^"]*)"', it)) for it in re.findall(r"<input[^>]* checked[^>]*>", browser.text)]
            await browser.press(act="password", password="a new password", **{it["name"]: it.get("value", "on") for it in boxes})
            print(browser.words)
        assert (await log_in(site, "ann", "a new password")).status == 200
        works = await status_of(site, other["access_token"]) == 200
        asked = {"grant_type": "refresh_token", "client_id": form["client_id"], "refresh_token": other["refresh_token"]}
        refreshes = "access_token" in await post(site, "token", data=asked)
        return ["a token got with the old password still works"] * works + ["its session can be refreshed"] * refreshes


run(main)

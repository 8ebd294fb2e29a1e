"""Where others are asked for their password again, users of a provider "confirm at the provider" (docs/sign-on.md).

Ann opens the account page. The provider ignores `prompt=login`, and says in `auth_time` that she last proved who she is a month ago.
That must not let this browser close her account. With `--control` the provider gives no code.
"""

import json
import time
from urllib.parse import urlencode

from fed import main
from ops import CONTROL
from sign_on_kit import PAGES, Browser, cluster, query_of


async def case() -> str | None:
    async with cluster() as (site, url):
        await Browser(site, url).by_provider(sub="1", preferred_username="ann")
        browser = Browser(site, url)
        await browser.go(PAGES + "account?action=org.matrix.account_deactivate")
        await browser.press(provider="oidc")
        asked = query_of(browser.location)
        claims = {"nonce": asked["nonce"], "sub": "1", "auth_time": int(time.time()) - 30 * 86400}
        outcome = {"error": "login_required"} if CONTROL else {"code": json.dumps(claims).encode().hex()}
        await browser.go(PAGES + "callback/oidc?" + urlencode({"state": asked["state"]} | outcome))
        if browser.flow:
            await browser.press(act="close")
        return "a login from a month ago closed the account" if "account is closed" in browser.words else None


main(case)

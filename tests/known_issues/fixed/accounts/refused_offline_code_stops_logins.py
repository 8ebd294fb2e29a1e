"""With `offline_access = false`, a login without that scope succeeds (docs/sign-on.md).

The provider lists the scope and takes the browser's request, but refuses the code, as Keycloak does for a user without that role.
With --control it does not list the scope.
"""

import json
from urllib.parse import urlencode

from ops import CONTROL, run
from sign_on_kit import BACK, PAGES, Browser, RefreshTokens, cluster, query_of


async def main() -> list[str]:
    tokens = RefreshTokens()
    tokens.is_offered = not CONTROL
    async with cluster(tokens, needs_offline=False) as (site, url):
        await (browser := Browser(site, url)).go("/_matrix/client/v3/login/sso/redirect?" + urlencode({"redirectUrl": BACK}))
        for _ in range(2):
            if browser.location:
                asked = query_of(browser.location)
                tokens.refuses_code = "offline_access" in asked["scope"]
                code = json.dumps({"nonce": asked["nonce"], "sub": "1", "preferred_username": "ann"}).encode().hex()
                await browser.go(PAGES + "callback/oidc?" + urlencode({"state": asked["state"], "code": code}))
        return [f"the login ends with: {browser.words}"] * ("Allow access?" not in browser.text)


run(main)

"""With `offline_access = false`, a provider that does not allow us that scope works (docs/sign-on.md).

The provider lists `offline_access`, but our client is registered there only for `openid` and `profile`, which is all that 0.4.0
asks for. It answers any other scope with `invalid_scope`, as RFC 6749 4.1.2.1 has it. With --control it does not list that scope.
"""

import json
from typing import Any
from unittest.mock import patch
from urllib.parse import urlencode

from aiohttp import web
from ops import CONTROL, run
from sign_on_kit import BACK, PAGES, Browser, cluster, query_of

ALLOWED = ["openid", "profile"]
json_response = web.json_response


def listing_scopes(body: dict[str, Any]) -> web.Response:
    listed = {"scopes_supported": ALLOWED + ["offline_access"] * (not CONTROL)}
    return json_response(body | listed if "issuer" in body else body)


async def main() -> list[str]:
    with patch.object(web, "json_response", listing_scopes):
        async with cluster() as (site, url):
            browser = Browser(site, url)
            await browser.go("/_matrix/client/v3/login/sso/redirect?" + urlencode({"redirectUrl": BACK}))
            for _ in range(3):
                asked = query_of(browser.location)
                code = json.dumps({"nonce": asked["nonce"], "sub": "1", "preferred_username": "ann"}).encode().hex()
                answer = {"code": code} if set(asked["scope"].split()) <= set(ALLOWED) else {"error": "invalid_scope"}
                await browser.go(PAGES + "callback/oidc?" + urlencode({"state": asked["state"]} | answer))
                if not browser.location:
                    break
            return [f"it asks for `{asked['scope']}`, and the login ends with: {browser.words}"] * ("Allow access?" not in browser.text)


run(main)

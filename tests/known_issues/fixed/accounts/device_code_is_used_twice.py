"""A device's code has one use, and a code that was declined stays declined.

Two devices ask for codes. Ann allows one, which logs in, and declines the other. Six minutes later (the node's clock is put
forward) Bob opens both links and allows them. Neither code may give tokens. In the control four minutes pass.
"""

from typing import Any

from door_kit import at_minute, node, post
from ops import CONTROL, run
from promises.client import PASSWORD
from sign_on_kit import PAGES, Browser

GRANT = "urn:ietf:params:oauth:grant-type:device_code"


async def main() -> list[str]:
    async with node(clock=True) as (site, url):
        await site.user("ann"), await site.user("bob")
        about = {"client_uri": "https://app.test/", "grant_types": [GRANT, "refresh_token"]}
        client = {"client_id": (await post(site, "register", json=about))["client_id"]}

        async def answer(code: Any, name: str, act: Any) -> bool:
            browser = Browser(site, url)
            await browser.go(f"{PAGES}link?code={code['user_code']}")
            for fields in ({"act": "sign-in", "name": name, "password": PASSWORD}, {"act": act}):
                if browser.flow:
                    await browser.press(**fields)
            got = await post(site, "token", data=client | {"grant_type": GRANT, "device_code": code["device_code"]})
            print(name, act, browser.words[:60], got.get("error", "tokens"))
            return "access_token" in got

        scope = "urn:matrix:client:api:* urn:matrix:client:device:"
        used, declined = [await post(site, "device", data=client | {"scope": scope + it}) for it in ("ONE", "TWO")]
        assert await answer(used, "ann", "allow") and not await answer(declined, "ann", "deny")
        await at_minute(site, 4 if CONTROL else 6)
        codes = {"used": used, "declined": declined}
        return [f"a {what} code gives tokens" for what, code in codes.items() if await answer(code, "bob", "allow")]


run(main)

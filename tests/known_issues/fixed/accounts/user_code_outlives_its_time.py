"""A device's code lasts 15 minutes (docs/sign-on.md).

A device asks for a code in the first minute of a quarter of an hour. 25 minutes later (the node's clock is put forward) Ann types it in.
The page must say that it has expired, and not that the device may sign in. With `--control` 31 minutes pass.
"""

import time

from door_kit import at_minute, node, post
from fed import main
from ops import CONTROL
from promises.client import PASSWORD
from sign_on_kit import PAGES, Browser

GRANT = "urn:ietf:params:oauth:grant-type:device_code"


async def case() -> str | None:
    async with node(clock=True) as (site, url):
        await site.user("ann")
        about = {"client_uri": "https://app.test/", "grant_types": [GRANT, "refresh_token"]}
        client = {"client_id": (await post(site, "register", json=about))["client_id"]}
        start = 15 - int(time.time()) // 60 % 15
        await at_minute(site, start)
        code = await post(site, "device", data=client | {"scope": "urn:matrix:client:api:* urn:matrix:client:device:TV"})
        await at_minute(site, start + (31 if CONTROL else 25))
        browser = Browser(site, url)
        await browser.go(f"{PAGES}link?code={code['user_code']}")
        for fields in ({"act": "sign-in", "name": "ann", "password": PASSWORD}, {"act": "allow"}):
            if browser.flow:
                await browser.press(**fields)
        got = await post(site, "token", data=client | {"grant_type": GRANT, "device_code": code["device_code"]})
        if "expired" not in browser.words:
            return f"after 25 minutes the page says {browser.words!r}, while the device gets {got.get('error', 'tokens')}"
        return None


main(case)

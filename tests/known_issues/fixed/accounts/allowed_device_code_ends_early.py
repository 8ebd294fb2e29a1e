"""A device's code lasts 15 minutes (docs/sign-on.md, and `expires_in`).

Ann allows her television's code at once, and presses Allow again as if the answer had been lost. The television cannot reach the
server until minute 6. With --control it polls at minute 4.
"""

from door_kit import at_minute, node, post
from ops import CONTROL, run
from promises.client import PASSWORD
from sign_on_kit import BACK, PAGES, Browser

GRANT = "urn:ietf:params:oauth:grant-type:device_code"


async def main() -> list[str]:
    async with node(clock=True) as (site, url):
        await site.user("ann")
        about = {"client_uri": "https://app.test/", "redirect_uris": [BACK], "grant_types": [GRANT, "refresh_token"]}
        client = {"client_id": (await post(site, "register", json=about))["client_id"]}
        code = await post(site, "device", data=client | {"scope": "urn:matrix:client:api:* urn:matrix:client:device:TV"})
        browser = Browser(site, url)
        await browser.go(PAGES + "link?code=" + code["user_code"])
        await browser.press(act="sign-in", name="ann", password=PASSWORD)
        flow = browser.flow
        await browser.press(act="allow")
        await at_minute(site, 4 if CONTROL else 6)
        await browser.press(flow=flow, act="allow")
        got = await post(site, "token", data=client | {"grant_type": GRANT, "device_code": code["device_code"]})
        return [f"at minute 6 of {code['expires_in'] // 60} it gets {got}, and Allow gives: {browser.words}"] * (
            "error" in got or browser.status != 200
        )


run(main)

"""A page that says "The device may sign in" means it.

Ann allows her television's code, and changes her password before it polls. She enters the code again, signs in with the new password
and allows it. Either that is refused, or the television gets its tokens. With --control she keeps her password.
"""

from door_kit import node, post
from ops import CONTROL, run
from promises.client import PASSWORD
from sign_on_kit import BACK, PAGES, Browser

GRANT = "urn:ietf:params:oauth:grant-type:device_code"


async def main() -> list[str]:
    async with node() as (site, url):
        ann = await site.user("ann")
        about = {"client_uri": "https://app.test/", "redirect_uris": [BACK], "grant_types": [GRANT, "refresh_token"]}
        client = {"client_id": (await post(site, "register", json=about))["client_id"]}
        code = await post(site, "device", data=client | {"scope": "urn:matrix:client:api:* urn:matrix:client:device:TV"})
        for password in (PASSWORD, PASSWORD if CONTROL else "another long password"):
            if password != PASSWORD:
                await ann.must("POST", "/account/password", {"new_password": password, "auth": ann.password_auth()})
            browser = Browser(site, url)
            await browser.go(PAGES + "link?code=" + code["user_code"])
            await browser.press(act="sign-in", name="ann", password=password)
            await browser.press(act="allow")
        got = await post(site, "token", data=client | {"grant_type": GRANT, "device_code": code["device_code"]})
        return [f"the page says {browser.words!r}, and the device gets {got}"] * (browser.status == 200 and "error" in got)


run(main)

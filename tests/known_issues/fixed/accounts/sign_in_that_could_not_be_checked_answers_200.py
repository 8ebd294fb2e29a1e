"""A request that the server cannot answer yet gets 503, so that its sender knows to repeat it.

Ann opens the account page. The only store node dies, and she signs in. The form must come back with 503.
Once the node is back, that form must sign her in, and the name that she saves must be kept. The control kills nothing.
"""

from collections.abc import Callable

from ops import CONTROL, run
from promises.client import PASSWORD, eventually
from sign_on_kit import PAGES, Browser, cluster

SIGN_IN = {"act": "sign-in", "name": "ann", "password": PASSWORD}


async def main() -> list[str]:
    faults = []
    async with cluster(nodes="log-1 store-1 sync-1") as (site, url):
        ann, browser = await site.user("ann"), Browser(site, url)

        async def send(page: str, fields: dict[str, str], until: Callable[[], bool]) -> None:
            """A worker that is out of touch with the log answers 503 too, but with no form."""
            form = fields and fields | {"flow": browser.flow}

            async def is_done() -> bool:
                await browser.go(PAGES + page, form or None)
                assert browser.status in (200, 503), browser.words
                return until()

            assert await eventually(is_done, 90, 0.5), browser.words

        def is_200() -> bool:
            return browser.status == 200

        await send("account", {}, is_200)
        if not CONTROL:
            site.kill("store-1")
        await send("step", SIGN_IN, lambda: bool(browser.flow))
        if not CONTROL:
            if is_200():
                faults.append(f"with no store, the sign-in answered 200: {browser.words}")
            site.start("store-1")
            await site.in_order()
        if not is_200():
            await send("step", SIGN_IN, is_200)
        await send("step", {"act": "rename", "name": "New"}, is_200)
        if (name := (await ann.must("GET", f"/profile/{ann.user}/displayname"))["displayname"]) != "New":
            faults.append(f"the sign-in and the new name both got 200, and the name is {name!r}")
    return faults


run(main)

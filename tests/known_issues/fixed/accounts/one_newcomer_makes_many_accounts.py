"""A provider's first login makes one account. A name that a person was not given stays free.

A newcomer whose name is taken is asked to choose another, and does. They go back to that page and choose again, five times.
None of the later names may become an account that nobody can log in to. The control repeats the first choice.
"""

from ops import CONTROL, run
from sign_on_kit import Browser, cluster


async def main() -> list[str]:
    async with cluster() as (site, url):
        ann, browser = await site.user("ann"), Browser(site, url)
        await browser.by_provider(sub="1", preferred_username="ann", name="Ann")
        assert "Choose a user name" in browser.text, browser.words
        page, later = browser.flow, ["admin", "support", "bob", "carol", "dave"]
        await browser.press(name="ann2")
        assert "@ann2:" in browser.text, browser.words
        for name in later:
            await browser.press(flow=page, name="ann2" if CONTROL else name)
            print(name, browser.status, browser.words[:90])
        taken = [it for it in later if (await ann.call("GET", f"/register/available?username={it}")).status == 400]
        print(await site.must("accounts", "list"))
        return [f"besides ann2, one person made the accounts {taken}"] * bool(taken)


run(main)

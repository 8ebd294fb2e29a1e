"""A removal at the provider ends that person's pages (docs/credentials.md).

Ann signs up through "Choose a user name", which she submits twice. The provider removes her, and her session ends. She submits that
page again. With --control she submits the page after it, "Allow access?".
"""

from ops import CONTROL, run
from sign_on_kit import Browser, RefreshTokens, cluster, is_signed_out


async def main() -> list[str]:
    async with cluster(tokens := RefreshTokens()) as (site, url):
        await (browser := Browser(site, url)).by_provider(sub="1")
        naming = browser.flow
        for _ in range(2):
            await browser.press(flow=naming, name="ann")
        asking, ann = browser.flow, await browser.log_in()
        tokens.scopes.clear()
        assert await is_signed_out(ann, 120)
        await browser.press(flow=asking if CONTROL else naming, name="ann")
        return ["after her removal she may log in again"] * ("Allow access?" in browser.text)


run(main)

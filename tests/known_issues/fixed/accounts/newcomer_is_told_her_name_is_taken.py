"""A provider's first login makes an account of the name that it gives, unless that is another's.

Each of 300 newcomers comes back from the provider twice, to two workers and a few milliseconds apart, as after a retry or from two apps.
Nobody else has those names, so no page may say that one is taken. In the control the second login begins once the first has ended.
"""

import asyncio
import random

from ops import CONTROL, run
from sign_on_kit import Browser, cluster


async def main() -> list[str]:
    async with cluster() as (site, _):

        async def log_in(name: str, url: str) -> str:
            await asyncio.sleep(random.uniform(0, 0.03))
            await (browser := Browser(site, url)).by_provider(sub=name, preferred_username=name)
            return browser.words

        pages: list[str] = []
        for n in range(300):
            logins = [log_in(f"ann{n}", url) for url in site.urls]
            pages += [await it for it in logins] if CONTROL else await asyncio.gather(*logins)
        wrong = [it for it in pages if "is taken" in it]
        return [f"{len(wrong)} of 300 newcomers got: {wrong[0]}"] if wrong else []


run(main)

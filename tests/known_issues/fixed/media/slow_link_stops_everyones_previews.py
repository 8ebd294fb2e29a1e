"""Slow links do not hold up the previews of others.

30 users ask for a page that does not answer, or with `--many` each for their own. Another's preview of a quick page must come
while they all still wait. With `--control` only one asks.
"""

# Also: --many

import asyncio
import sys

from aiohttp import web
from cases import CONTROL, run
from lone import PREVIEWS, lone, preview, web_site
from waiting import imported, numbered

MANY = "--many" in sys.argv


async def case() -> str | None:
    has_begun = asyncio.Event()

    async def answer(asked: web.BaseRequest) -> web.Response:
        if asked.path.startswith("/slow"):
            has_begun.set()
            await asyncio.Event().wait()
        return web.Response(text="<title>A page</title>", content_type="text/html")

    async with web_site(answer) as url, lone(PREVIEWS) as site:
        other, *members = await imported(site.session, site, numbered(2 if CONTROL else 31))
        await asyncio.gather(*(it.must("GET", "/account/whoami") for it in (other, *members)))
        tasks = [asyncio.create_task(preview(it, f"{url}/slow{n * MANY}")) for n, it in enumerate(members)]
        await has_begun.wait()
        for turn in range(5):
            (await preview(other, f"{url}/quick{turn}")).ok("the quick page")
        ended = sum(not task.cancel() for task in tasks)
        return f"the quick pages came only after {ended} slow ones had failed" if ended else None


run(case)

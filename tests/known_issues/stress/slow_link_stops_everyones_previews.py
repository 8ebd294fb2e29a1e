"""One slow link does not hold up the previews of others.

30 users ask for a page that does not answer. Another's preview of a quick page must not wait. With `--control` only one asks.
"""

import asyncio

from aiohttp import web
from cases import CONTROL, run
from lone import PREVIEWS, lone, preview, web_site
from waiting import held_up, imported, numbered, timed


async def answer(asked: web.BaseRequest) -> web.Response:
    await asyncio.sleep(60 * (asked.path == "/slow"))
    return web.Response(text="<title>A page</title>", content_type="text/html")


async def case() -> str | None:
    async with web_site(answer) as url, lone(PREVIEWS) as site:
        other, *members = await imported(site.session, site, numbered(2 if CONTROL else 31))
        tasks = [asyncio.create_task(preview(it, f"{url}/slow")) for it in members]
        got = await timed(preview(other, f"{url}/quick"), 1)
        for task in tasks:
            task.cancel()
        return held_up("the quick page", [got])


run(case)

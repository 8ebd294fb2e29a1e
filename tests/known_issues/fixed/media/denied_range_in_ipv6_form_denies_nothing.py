"""A sync node never connects to an address in `preview_denied_ranges` (link-previews.md).

The range is written as servers that listen on IPv6 log it. With `--control` it is written as IPv4.
"""

from aiohttp import web
from cases import CONTROL, run
from lone import PREVIEWS, lone, preview, web_site


async def answer(_: web.BaseRequest) -> web.Response:
    return web.Response(text="<title>Internal</title>", content_type="text/html")


async def case() -> str | None:
    denied = "127.0.0.1/32" if CONTROL else "::ffff:127.0.0.1/128"
    async with web_site(answer) as url, lone(f'{PREVIEWS}preview_denied_ranges = ["{denied}"]\n') as site:
        reply = await preview(await site.user("ann"), url)
        return None if reply.status == 403 else f"the preview gets {reply}"


run(case)

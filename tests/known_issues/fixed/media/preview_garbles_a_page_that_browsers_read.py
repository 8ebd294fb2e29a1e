"""A preview has its page's title, in the encoding that a browser would use (link-previews.md).

A comment names another encoding before the page names its own. With `--control` the comment is empty.
"""

from aiohttp import web
from cases import CONTROL, run
from lone import PREVIEWS, lone, preview, web_site

TITLE = "Привет, мир"


async def answer(_: web.BaseRequest) -> web.Response:
    comment = "" if CONTROL else '<meta charset="iso-8859-1">'
    return web.Response(body=f'<!-- {comment} --><meta charset="utf-8"><title>{TITLE}</title>'.encode(), content_type="text/html")


async def case() -> str | None:
    async with web_site(answer) as url, lone(PREVIEWS) as site:
        title = (await preview(await site.user("ann"), url)).ok("the preview")["og:title"]
        return None if title == TITLE else f"the title is {title!a}"


run(case)

"""A preview has its page's picture, if that is a GIF (link-previews.md).

The picture is served as S3 serves an object that was stored without a type. With `--control` it has its type.
"""

import base64

from aiohttp import web
from cases import CONTROL, run
from lone import PREVIEWS, lone, preview, web_site

GIF = base64.b64decode("R0lGODlhAQABAIAAAAAAAP///yH5BAEAAAAALAAAAAABAAEAAAIBRAA7")


async def answer(asked: web.BaseRequest) -> web.Response:
    if asked.path == "/a.gif":
        return web.Response(body=GIF, content_type="image/gif" if CONTROL else "binary/octet-stream")
    return web.Response(text='<title>A page</title><meta property="og:image" content="/a.gif">', content_type="text/html")


async def case() -> str | None:
    async with web_site(answer) as url, lone(PREVIEWS) as site:
        shown = (await preview(await site.user("ann"), url)).ok("the preview")
        return None if "og:image" in shown else f"the preview is {shown}"


run(case)

"""A preview lacks its picture only for the account that has spent its allowance (link-previews.md).

Ann asks for large pictures until she gets no more, and then for a page. Bob must get that page's picture. With `--control` she
leaves the page alone.
"""

import os
import struct
import zlib

from aiohttp import web
from cases import CONTROL, run
from lone import PREVIEWS, lone, preview, web_site


def noise(width: int, height: int) -> bytes:
    """A PNG that does not compress."""
    pixels = zlib.compress(b"".join(b"\0" + os.urandom(4 * width) for _ in range(height)), 0)
    chunks = (b"IHDR" + struct.pack(">IIBBBBB", width, height, 8, 6, 0, 0, 0), b"IDAT" + pixels, b"IEND")
    return b"\x89PNG\r\n\x1a\n" + b"".join(struct.pack(">I", len(it) - 4) + it + struct.pack(">I", zlib.crc32(it)) for it in chunks)


async def case() -> str | None:
    large = noise(800, 600)

    async def answer(asked: web.BaseRequest) -> web.Response:
        if asked.path.endswith(".png"):
            return web.Response(body=large, content_type="image/png")
        return web.Response(text='<title>News</title><meta property="og:image" content="/news.png">', content_type="text/html")

    async with web_site(answer) as url, lone(PREVIEWS) as site:
        ann, bob = await site.user("ann"), await site.user("bob")
        stored = number = 0
        while stored < 64 << 20:
            number += 1
            assert number < 100
            stored += (await preview(ann, f"{url}/{number}.png")).ok("a picture").get("matrix:image:size", 0)
        if not CONTROL:
            assert (await preview(ann, url)).ok("Ann's preview") == {"og:title": "News"}
        shown = (await preview(bob, url)).ok("Bob's preview")
        return None if "og:image" in shown else f"Bob's preview is {shown}"


run(case)

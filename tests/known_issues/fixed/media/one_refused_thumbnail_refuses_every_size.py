"""A PNG within 50 megapixels and 200 MB has thumbnails, whatever another user has asked for.

Eve asks for a 512-pixel crop of a picture of 512 by 97,000, which may be refused for its memory. Then Ann asks for it
scaled to 640 by 480, which needs much less. She must get that.

--control: Eve asks for nothing.
"""

import struct
import zlib
from typing import Any

from ops import CONTROL, run, sites
from promises.client import Device


def png(width: int, height: int) -> bytes:
    chunks = [
        b"IHDR" + struct.pack(">IIBBBBB", width, height, 8, 6, 0, 0, 0),
        b"IDAT" + zlib.compress(bytes((4 * width + 1) * height)),
        b"IEND",
    ]
    return b"\x89PNG\r\n\x1a\n" + b"".join(struct.pack(">I", len(it) - 4) + it + struct.pack(">I", zlib.crc32(it)) for it in chunks)


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", edit=lambda plan: plan + f'[media]\nfolder = "{site.folder / "media"}"\n')
        ann, eve = await site.user("ann"), await site.user("eve")

        def call(user: Device, method: str, path: str, data: bytes | None = None) -> Any:
            return site.session.request(method, f"{user.url}/_matrix/{path}", data=data, headers={"Authorization": f"Bearer {user.token}"})

        async def thumbnail(user: Device, query: str) -> int:
            async with call(user, "GET", f"client/v1/media/thumbnail/{file}?{query}") as got:
                return got.status

        async with call(ann, "POST", "media/v3/upload", png(512, 97_000)) as got:
            file = (await got.json())["content_uri"].removeprefix("mxc://")
        if not CONTROL:
            print("the crop gets", await thumbnail(eve, "width=512&height=512&method=crop"))
        status = await thumbnail(ann, "width=640&height=480")
        return [f"the scaled thumbnail gets {status}"] * (status != 200)


run(main)

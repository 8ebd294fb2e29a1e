"""A download that comes before its file gets 504 `M_NOT_YET_UPLOADED` (media.md), also if the file is another server's.

With `--control` it is ours.
"""

from admin_kit import FAR, NEAR, allow_uploads
from cases import CONTROL, run
from fed import network
from lone import ask


async def case() -> str | None:
    async with network(NEAR, FAR) as net:
        for server in NEAR, FAR:
            await allow_uploads(net, server)
        ann, bob = await net.user(NEAR, "ann"), await net.user(NEAR if CONTROL else FAR, "bob")
        file = (await ask(bob, "POST", "media/v1/create", {})).ok("a reservation")["content_uri"].removeprefix("mxc://")
        reply = await ask(ann, "GET", f"client/v1/media/download/{file}?timeout_ms=500")
        assert reply.status in (502, 504), reply
        return None if reply.status == 504 else f"she gets {reply}"


run(case)

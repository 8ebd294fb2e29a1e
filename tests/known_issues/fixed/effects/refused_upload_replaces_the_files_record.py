"""An upload that gets 409 leaves the stored file's record as it is (media.md).

A large upload to a reserved address is let in, and holds back its last bytes until a small one has filled the address.
"""

import asyncio
from collections.abc import AsyncIterator

from cases import run
from lone import ask, lone
from warden_kit import api, new_admin


async def case() -> str | None:
    async with lone() as site:
        admin, ann = await new_admin(site), await site.user("ann")
        address = (await ask(ann, "POST", "media/v1/create", {})).ok("a reservation")["content_uri"].removeprefix("mxc://")
        has_begun, may_end = asyncio.Event(), asyncio.Event()

        async def large() -> AsyncIterator[bytes]:
            yield b"r"
            has_begun.set()
            await may_end.wait()
            yield b"r" * 1_000_000

        async def upload(name: str, data: object, **options: bool) -> int:
            url, headers = f"{ann.url}/_matrix/media/v3/upload/{address}?filename={name}", {"Authorization": f"Bearer {ann.token}"}
            async with site.session.put(url, data=data, headers=headers, **options) as reply:
                return reply.status

        refused = asyncio.create_task(upload("refused", large(), expect100=True))
        await has_begun.wait()
        stored = await upload("stored", b"s" * 20_000)
        may_end.set()
        if (statuses := (stored, await refused)) != (200, 409):
            raise RuntimeError(f"the uploads got {statuses}")
        listed = [(it["upload_name"], it["media_length"]) for it in (await api(admin, "GET", f"/v1/users/{ann.user}/media"))["media"]]
        return None if listed == [("stored", 20_000)] else f"the list has {listed}"


run(case)

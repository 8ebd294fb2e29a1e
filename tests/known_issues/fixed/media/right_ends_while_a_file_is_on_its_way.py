"""A download that waits, and an upload that is under way, get nothing once their right has ended.

Ann begins three uploads to reserved addresses, and readers wait for them. Then one address is quarantined, one reader is locked
and one is logged out. A fourth upload's own session is logged out, and a fifth's token is only refreshed, which must not stop it.
With `--control` no right ends, and all must succeed.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import replace

from ops import CONTROL, run, sites
from promises.client import Device, request


async def begin_upload(user: Device) -> tuple[str, Callable[[], Awaitable[int]]]:
    """The address, and what sends the rest and gives the status."""
    made = await request(user.session, "POST", f"{user.url}/_matrix/media/v1/create", user.token, {})
    address = made.ok("create")["content_uri"].removeprefix("mxc://")
    reader, writer = await asyncio.open_connection(*user.url.removeprefix("http://").split(":"))
    head = f"PUT /_matrix/media/v3/upload/{address} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {user.token}\r\n"
    writer.write(f"{head}Content-Length: 2\r\nExpect: 100-continue\r\n\r\n".encode())
    # The server says this once it has checked the token, and wants the body.
    assert b" 100 " in await reader.readuntil(b"\r\n\r\n")

    async def finish() -> int:
        writer.write(b"ab")
        status = int((await reader.readline()).split()[1])
        writer.close()
        return status

    return address, finish


async def download(user: Device, address: str) -> int:
    return (await request(user.session, "GET", f"{user.url}/_matrix/client/v1/media/download/{address}", user.token)).status


async def main() -> list[str]:
    async with sites() as (site,):
        (site.folder / "media").mkdir(parents=True)
        site.settings = f'[media]\nfolder = "{site.folder / "media"}"\n'
        await site.launch("node-1")
        ann, bob, cy, dee, eve = [await site.user(name) for name in ("ann", "bob", "cy", "dee", "eve")]
        tokens = await dee.must("POST", "/login", dee.password_auth() | {"refresh_token": True})
        uploads = [await begin_upload(it) for it in (ann, ann, bob, eve, replace(dee, token=tokens["access_token"]))]
        waiting = [asyncio.create_task(download(user, it[0])) for user, it in zip((bob, cy, dee), uploads, strict=False)]
        await dee.must("POST", "/refresh", {"refresh_token": tokens["refresh_token"]})
        if not CONTROL:
            await site.admin("files", "quarantine", f"mxc://{uploads[0][0]}")
            await site.must("accounts", "lock", "cy")
            for device in dee, eve:
                await device.must("POST", "/logout", {})
        stored = [await finish() for _, finish in uploads]
        got = await asyncio.gather(*waiting)
        wrong = {
            f"the downloads get {got}": [it == 200 for it in got] != [CONTROL] * 3,
            f"the uploads get {stored}": stored[1:] != [200, 200, 200 if CONTROL else 401, 200],
        }
        return [what for what, holds in wrong.items() if holds]


run(main)

"""An upload is never acknowledged into the empty mount point of a media disk that is away.

The media folder is a mount point, and Ann has a file on it. The disk goes away, and uploads and downloads get 503. The operator
restores a backup as the runbook says, which moves the data directory away. Ann uploads a second file, and the disk comes back.
With `--lost-disk` there are three nodes, and the one that serves clients starts on an empty data directory instead.
With `--control` the node is only restarted. Renaming stands in for mounting.
"""

import asyncio
import sys

from ops import CONTROL, patiently, run, sites
from promises.client import Device, request


async def upload(user: Device) -> str | None:
    reply = await request(user.session, "POST", f"{user.url}/_matrix/media/v3/upload", user.token, "a file")
    return reply.body["content_uri"].removeprefix("mxc://") if reply.status == 200 else None


async def download(user: Device, file: str | None) -> int:
    return (await request(user.session, "GET", f"{user.url}/_matrix/client/v1/media/download/{file}", user.token)).status


async def main() -> list[str]:
    is_disk_lost = "--lost-disk" in sys.argv
    async with sites() as (site,):
        media, away = site.folder / "media", site.folder / "away"
        site.settings = f'[media]\nfolder = "{media}"\n'
        await site.launch("node-1", *(["node-2", "node-3"] if is_disk_lost else []))
        ann = await site.user("ann")
        first = await upload(ann)
        await site.must("backup", site.folder / "backup")
        media.rename(away)
        media.mkdir()
        if CONTROL or is_disk_lost:
            await site.stop("node-1")
            site.wipe(*([] if CONTROL else ["node-1"]))
            site.start("node-1")
            await asyncio.sleep(1)
            await site.in_order()
        else:
            await site.restore(site.folder / "backup")
        await patiently(ann, "GET", "/account/whoami")
        faults = ["a stored file gets 404"] * (await download(ann, first) == 404)
        second = await upload(ann)
        media.rename(site.folder / "beneath")
        away.rename(media)
        assert await download(ann, first) == 200
        if second and (status := await download(ann, second)) != 200:
            faults.append(f"an acknowledged upload gets {status} once the disk is back")
        return faults


run(main)

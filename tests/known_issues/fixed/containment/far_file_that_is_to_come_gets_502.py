"""A download that comes before its file gets 504 `M_NOT_YET_UPLOADED` (media.md), also if the file is another server's.

While Ann waits for eight such files, she and Bea get one that is there, and she gets each once it is uploaded.
With `--control` they are ours.
"""

import asyncio

from cases import CONTROL, run
from lone import ask
from ops import federate, sites
from promises.client import Device, Reply


async def download(user: Device, file: str, timeout_ms: int = 20_000) -> Reply:
    return await ask(user, "GET", f"client/v1/media/download/{file}?timeout_ms={timeout_ms}")


async def case() -> str | None:
    async with sites("near.test", "far.test") as (near, far):
        for site in near, far:
            site.settings = f'[media]\nfolder = "{site.folder}/media"\n'
            (site.folder / "media/files").mkdir(parents=True)
        await federate([(near, ["node-1"]), (far, ["node-1"])])
        ann, bea, bob = await near.user("ann"), await near.user("bea"), await (near if CONTROL else far).user("bob")
        made = [(await ask(bob, "POST", "media/v1/create", {})).ok("a reservation") for _ in range(10)]
        files = [it["content_uri"].removeprefix("mxc://") for it in made]
        ready, album = files[:2], files[2:]

        async def upload(file: str) -> None:
            (await ask(bob, "PUT", f"media/v3/upload/{file}", "a picture")).ok("an upload")

        await asyncio.gather(*map(upload, ready))
        if (early := await download(ann, album[0], 500)).status != 504 or early.body["errcode"] != "M_NOT_YET_UPLOADED":
            return f"she gets {early}"
        waiting = [asyncio.create_task(download(ann, it)) for it in album]
        await asyncio.sleep(1)
        others = await asyncio.gather(*map(download, (ann, bea), ready))
        if any(it.done() for it in waiting) or any(it.status != 200 for it in others):
            return f"finished files wait for those that are to come, and get {others}"
        await upload(album[0])
        late = await waiting[0]
        for task in waiting:
            task.cancel()
        return None if late.status == 200 else f"a file that came meanwhile gets {late}"


run(case)

"""What is done in a rehearsal takes no acknowledged file from the real cluster.

Ann uploads a file. The archive is restored on another machine, by the same plan, while the real cluster runs. Its status
says that it is a rehearsal. The operator tries `files delete` there. The real cluster must still serve the file.
With --control they try `files quarantine`.
"""

import asyncio

from mock_bucket import mock_bucket
from ops import CONTROL, run, sites
from promises.client import request
from rehearsing import fill_rehearsal, start_rehearsal


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin), mock_bucket() as bucket:
        real.settings = bucket.settings("archive", real.folder) + bucket.settings("media", real.folder)
        await real.launch("node-1")
        ann = await real.user("ann")
        address = (await request(real.session, "POST", f"{ann.url}/_matrix/media/v3/upload", ann.token, "kept")).body["content_uri"]
        await asyncio.sleep(5)
        await fill_rehearsal(real, twin)
        await start_rehearsal(twin)
        print(await twin.admin("files", *(["quarantine", address] if CONTROL else ["delete", address, "--for-good"])))
        got = await request(real.session, "GET", f"{ann.url}/_matrix/client/v1/media/download/{address.removeprefix('mxc://')}", ann.token)
        return [] if got.status == 200 else [f"the real cluster answers {got}"]


run(main)

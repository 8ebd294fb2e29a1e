"""A partition that is down holds up only those who need its rooms or accounts.

A user with a healthy account uploads a file, and three of six stores are killed. They hold the partition that would know of that file's
takedown. She must still be able to download it. With `--control` a healthy partition would know.
"""

import os

from cases import CONTROL, verdict
from outage import staged


async def main() -> tuple[bool, str]:
    async with staged(sync=1) as stage:
        folder, [worker] = stage.cluster.folder, stage.cluster.with_role("sync")
        os.environ["HALYARD__MEDIA__FOLDER"] = str(folder / "media")
        (folder / "media").mkdir()
        worker.restart()
        await stage.cluster.listening(60)
        ann, address = await stage.user(), None
        headers = {"Authorization": f"Bearer {ann.token}"}
        while not address or stage.is_doomed(address) == CONTROL:
            async with stage.session.post(f"{ann.url}/_matrix/media/v3/upload", data=b"a file", headers=headers) as reply:
                address = (await reply.json())["content_uri"]
        await stage.strike(3)
        url = f"{ann.url}/_matrix/client/v1/media/download/{address.removeprefix('mxc://')}"
        async with stage.session.get(url, headers=headers) as reply:
            assert reply.status in (200, 503), reply
            return reply.status == 503, f"the download got {reply.status}"


verdict(main)

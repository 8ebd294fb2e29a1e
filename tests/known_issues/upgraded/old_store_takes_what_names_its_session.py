"""A store of the last release takes the commands that name their session: an upload, a delayed event and a dehydrated device.

LAST_RELEASE names the last release. With `--control` the store runs this one.
"""

import os

from ops import CONTROL, in_room, run, sites
from promises.client import request


async def main() -> list[str]:
    async with sites() as (site,):
        (site.folder / "media").mkdir(parents=True)
        site.settings = f'[media]\nfolder = "{site.folder / "media"}"\n'
        new, site.program = site.program, site.program if CONTROL else os.environ["LAST_RELEASE"]
        await site.launch("node-1", "sync-1")
        ann = (await site.user("ann")).at(site.urls[1])
        room = await ann.create_room()
        await site.stop("sync-1")
        site.program = new
        site.start("sync-1")
        await site.in_order()
        await site.listening()
        await ann.insist("PUT", in_room(room, "send/m.room.message/1?org.matrix.msc4140.delay=60000"), {})
        keys = {"user_id": ann.user, "device_id": "DRY", "algorithms": [], "keys": {}, "signatures": {}}
        device = {"device_id": "DRY", "device_data": {"algorithm": "a"}, "device_keys": keys}
        requests = [("POST", "media/v3/upload", {}), ("PUT", "client/unstable/org.matrix.msc3814.v1/dehydrated_device", device)]
        replies = [await request(ann.session, method, f"{ann.url}/_matrix/{path}", ann.token, body) for method, path, body in requests]
        return [str(it) for it in replies if it.status != 200]


run(main)

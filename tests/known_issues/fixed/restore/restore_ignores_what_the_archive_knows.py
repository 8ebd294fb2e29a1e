"""A restore beside an archive leaves other servers and clients with nothing wrong that the archive could have mended.

1. Ann is in a room on another server, and Cat of that server is in one of ours. A backup is taken.
2. The signing key is changed. Bea joins our room. Ann leaves the other, stores a large filter, and a file of hers is quarantined.
3. Dan adds a device, and Eve registers. Each joins an encrypted room of Cat's, and Cat fetches their keys.
4. The backup is restored, with the old signing key.

With --control there is no restore.
"""

import asyncio
import base64
import os

from forkcheck.common import escape
from keeping_kit import with_archive
from ops import CONTROL, federate, in_room, join_path, patiently, run, say, sites
from promises.client import eventually, request


async def main() -> list[str]:
    async with sites("tern.test", "other.test") as (ours, theirs):
        ours.settings = f'[media]\nfolder = "{ours.folder / "media"}"\n'
        with_archive(ours)
        # So that most have had no commit.
        ours.partitions = 16
        await federate([(ours, ["node-1"]), (theirs, ["node-1"])])
        ann, bea, cat = await ours.user("ann"), await ours.user("bea"), await theirs.user("cat")
        dan = await ours.user("dan")
        near, far = await ann.create_room(), await cat.create_room()
        await patiently(cat, "POST", join_path(near, ours.name), {})
        await patiently(ann, "POST", join_path(far, theirs.name), {})
        await ours.must("backup", ours.folder / "backup")

        await ours.stop()
        (ours.folder / "node-1" / "signing.key").write_bytes(base64.b64encode(os.urandom(32)))
        ours.start()
        await patiently(bea, "POST", in_room(near, "join"), {})
        await patiently(ann, "POST", in_room(far, "leave"), {})
        large = {"room": {"not_rooms": [f"!{number**9:x}:a.test" for number in range(500)]}}
        stored = (await ann.must("POST", f"/user/{escape(ann.user)}/filter", large))["filter_id"]
        file = (await request(ours.session, "POST", f"{ann.url}/_matrix/media/v3/upload", ann.token, "unwanted")).body["content_uri"]
        await ours.must("files", "quarantine", file)
        dan, eve = await dan.another(), await ours.user("eve")
        for it in (dan, eve):
            await it.insist("POST", "/keys/upload", it.identity())
            await patiently(it, "POST", join_path(await cat.create_room(encrypted=True), theirs.name), {})
            assert (await patiently(cat, "POST", "/keys/query", {"device_keys": {it.user: []}}))["device_keys"][it.user]
        await asyncio.sleep(10)
        await ours.in_order()
        since = (await cat.sync())["next_batch"]
        if not CONTROL:
            ours.hand_out()
            await ours.restore(ours.folder / "backup")
        await say(cat, near, "after the restore")
        faults: dict[str, bool] = {}

        async def is_mended() -> bool:
            download = f"{ann.url}/_matrix/client/v1/media/download/{file.removeprefix('mxc://')}"
            told = (await patiently(cat, "GET", f"/sync?since={since}")).get("device_lists", {}).get("changed", [])
            faults["Bea's join does not count"] = bea.user not in (await patiently(ann, "GET", in_room(near, "joined_members")))["joined"]
            faults["Ann is in the room that she left"] = far in (await patiently(ann, "GET", "/joined_rooms"))["joined_rooms"]
            faults["the filter is unknown"] = (await ann.call("GET", f"/sync?filter={escape(stored)}")).status != 200
            faults["the file is served"] = (await request(ours.session, "GET", download, ann.token)).status != 404
            faults["Cat keeps Dan's device"] = dan.user not in told and not CONTROL
            hers = (await patiently(ann, "POST", "/keys/query", {"device_keys": {eve.user: []}})).get("device_keys", {}).get(eve.user)
            faults["Cat keeps Eve's lost device"] = eve.user not in told and not hers
            return not any(faults.values())

        await eventually(is_mended, 45, 1)
        return [fault for fault, shows in faults.items() if shows]


run(main)

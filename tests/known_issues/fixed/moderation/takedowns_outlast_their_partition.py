"""What is taken down or denied stays so while the partition that knows it has no copy up, and all else goes on.

One of two files is quarantined. One of two servers is denied, after the other was denied and allowed again. The three stores that know
all this are killed, and the workers crash together. Only the other file and the other server may be served.
With `--control` no store is killed.
"""

import os

from cases import CONTROL, verdict
from forkcheck.common import Refused
from outage import staged
from promises.peer import Peer, listening
from rigs.launch import next_address


async def main() -> tuple[bool, str]:
    good, bad = next_address(), next_address().replace("127.0.0.1", "localhost")
    async with (
        staged(peers={it: f"http://{it}" for it in (good, bad)}) as stage,
        listening(friend := Peer(stage.session, good, stage.cluster.urls[0], "tern.test", 11)),
        listening(foe := Peer(stage.session, bad, stage.cluster.urls[0], "tern.test", 11)),
    ):
        cluster = stage.cluster
        await stage.divide(cluster, stage.session, stage.name(doomed=True))
        os.environ["HALYARD__MEDIA__FOLDER"] = str(cluster.folder / "media")
        (cluster.folder / "media").mkdir()
        await stage.restart_workers()
        ann = await stage.user()
        headers = {"Authorization": f"Bearer {ann.token}"}

        async def upload() -> str:
            async with stage.session.post(f"{ann.url}/_matrix/media/v3/upload", data=os.urandom(9), headers=headers) as reply:
                address = (await reply.json())["content_uri"]
            return address if stage.is_doomed(address) else await upload()

        async def download(address: str) -> int:
            url = f"{ann.url}/_matrix/client/v1/media/download/{address.removeprefix('mxc://')}"
            async with stage.session.get(url, headers=headers) as reply:
                return reply.status

        async def transact(peer: Peer) -> int:
            try:
                await peer.transact([], [])
            except Refused as refusal:
                return refusal.status
            return 200

        kept, hidden = await upload(), await upload()
        assert await transact(foe) == 200
        await cluster.admin("files", "quarantine", hidden)
        for verb, name in (("deny", "127.0.0.1"), ("undeny", "127.0.0.1"), ("deny", "localhost")):
            await cluster.admin("servers", verb, name)
        await stage.strike(0 if CONTROL else 3)
        await stage.crash_workers()
        got = [await download(kept), await transact(friend), await transact(foe), await download(hidden)]
        return got != [200, 200, 403, 404 if CONTROL else 503], f"the file and server that are allowed, and the others: {got}"


verdict(main)

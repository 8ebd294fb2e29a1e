"""What another server sends stops at its quota (limits.md), also within one transaction.

Ann has 100 devices, on a disk of 256 MiB. One transaction has 50 messages of 60 KB for all of them, which would take 300 MB.
The disk must not fill. With `--control` it has one.
"""

from cases import CONTROL, noise, run
from forkcheck.common import Refused
from ops import sites
from promises.peer import Peer, listening
from rigs.launch import next_address


async def case() -> str | None:
    async with sites() as (site,):
        far = next_address()
        site.peers[far] = f"http://{far}"
        await site.launch("node-1", edit=lambda plan: plan + "disk_quota_mib = 256\n")
        devices = ", ".join(f'"D{n}"' for n in range(100))
        await site.must("accounts", "import", "-", stdin=f'{{"user": "ann", "devices": [{devices}]}}\n'.encode())
        peer, bob = Peer(site.session, far, site.urls[0], site.name, 11), await site.user("bob")
        contents = (
            {"sender": f"@eve:{far}", "type": "a", "message_id": str(n), "messages": {f"@ann:{site.name}": {"*": {"a": noise(60_000)}}}}
            for n in range(1 if CONTROL else 50)
        )
        async with listening(peer):
            try:
                await peer.transact([], [{"edu_type": "m.direct_to_device", "content": it} for it in contents])
            except Refused as refusal:
                assert refusal.status in (429, 503) and not CONTROL, refusal
        reply = await bob.call("POST", "/createRoom", {})
        return f"the disk has filled, and Bob gets {reply}" if "nearly full" in site.log("node-1") or reply.status != 200 else None


run(case)

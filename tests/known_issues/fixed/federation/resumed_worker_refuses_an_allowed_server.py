"""A change of the lists of servers holds on every worker once it has returned.

A server is denied, and a worker is paused. `servers undeny` returns, and only then does that server ask the paused worker, which resumes.
It must not get 403. With `--deny` it is the other way round, and it must not get 200. The control pauses nobody.
"""

import asyncio
import signal
import sys

from forkcheck.common import Refused, escape
from ops import CONTROL, run, sites
from promises.peer import Peer, listening
from rigs.launch import next_address

FIRST, THEN, STALE = ("undeny", "deny", 200) if "--deny" in sys.argv else ("deny", "undeny", 403)


async def main() -> list[str]:
    async with sites() as (site,):
        site.add("node-1", "sync-1")
        peer = Peer(site.session, next_address(), site.urls[1], site.name, 11)
        site.peers[peer.name] = f"http://{peer.name}"
        await site.launch()
        ann, worker = await site.user("ann"), site.nodes["sync-1"].process

        async def ask() -> int:
            try:
                await peer._request("GET", f"v1/query/profile?user_id={escape(ann.user)}")
            except Refused as refusal:
                return refusal.status
            return 200

        async with listening(peer):
            assert await ask() == 200
            for n in range(3):
                await site.admin("servers", FIRST, "127.0.0.1")
                await asyncio.sleep(3)
                assert set(await asyncio.gather(*(ask() for _ in range(20)))) == {STALE}
                if not CONTROL:
                    worker.send_signal(signal.SIGSTOP)
                await asyncio.sleep(1)
                await site.must("servers", THEN, "127.0.0.1")
                asked = asyncio.gather(*(ask() for _ in range(20)))
                await asyncio.sleep(0.5)
                worker.send_signal(signal.SIGCONT)
                if wrong := (await asked).count(STALE):
                    return [f"in round {n + 1}, {wrong} of 20 requests that began after `{THEN}` got {STALE}"]
        return []


run(main)

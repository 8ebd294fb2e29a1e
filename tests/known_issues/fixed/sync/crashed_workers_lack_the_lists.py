"""A partition that is down holds up only those who need its rooms or accounts.

The three stores that keep the lists of denied servers are killed. The lists are empty. Both workers then crash together and restart.
Another server's transaction must get 200. With `--control` they restart in turn.
"""

from cases import CONTROL, verdict
from forkcheck.common import Refused
from outage import staged
from promises.peer import Peer, listening
from rigs.launch import next_address


async def main() -> tuple[bool, str]:
    name = next_address()
    async with (
        staged(peers={name: f"http://{name}"}) as stage,
        listening(peer := Peer(stage.session, name, stage.cluster.urls[0], "tern.test", 11)),
    ):
        await stage.divide(stage.cluster, stage.session, stage.name(doomed=True))
        await peer.transact([], [])
        await stage.strike(3)
        if not CONTROL:
            for worker in stage.cluster.with_role("sync"):
                worker.kill()
            for worker in stage.cluster.with_role("sync"):
                worker.start()
            await stage.cluster.listening(60)
        await stage.restart_workers()
        try:
            await peer.transact([], [])
        except Refused as refusal:
            assert refusal.status == 503, refusal
            return True, "its transaction got 503"
        return False, "its transaction got 200"


verdict(main)

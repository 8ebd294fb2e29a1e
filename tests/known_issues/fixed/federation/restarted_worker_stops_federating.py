"""A partition that is down holds up only those who need its rooms or accounts.

A room with one remote member, and its local member's account, are on healthy partitions. Three of six stores are killed, and the workers
are restarted in turn with SIGTERM. A message must then cross each way within 15 s. The dead stores hold the partition to which the
other server's name hashes. With `--lists` they hold that of the lists of denied servers instead, which are empty. With `--control` neither.
"""

# Also: --lists

import asyncio
import sys

from cases import CONTROL, verdict
from forkcheck.common import Refused
from outage import Neighbour, say, soon, staged
from promises.peer import listening
from rigs.launch import next_address

LISTS = "--lists" in sys.argv


async def main() -> tuple[bool, str]:
    names = [next_address() for _ in range(20)]
    async with staged(peers={it: f"http://{it}" for it in names}) as stage:
        if LISTS and not CONTROL:
            await stage.divide(stage.cluster, stage.session, stage.name(doomed=True))
        name = next(it for it in names if stage.is_doomed(it) == (not LISTS and not CONTROL))
        async with listening(peer := Neighbour(stage.session, name, stage.cluster.urls[0], "tern.test", 11)):
            room, bob = await stage.room(ann := await stage.user()), stage.name("@bob{}:" + name)
            join = await peer.join(room, bob)
            await stage.strike(3)
            await stage.restart_workers()
            await asyncio.sleep(4)
            event, inbound = await say(ann, room), 200
            try:
                if errors := await peer.transact([peer.build([join], bob, None, {"body": "hello"})], []):
                    raise RuntimeError(errors)
            except Refused as refusal:
                inbound = refusal.status
            outbound = await soon(lambda: event in peer.got, 15)
            return inbound != 200 or outbound is None, f"its transaction got {inbound}; ours {'never came' if outbound is None else 'came'}"


verdict(main)

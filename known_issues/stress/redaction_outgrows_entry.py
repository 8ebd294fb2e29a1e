"""A redaction is committed or refused for good, and costs other rooms nothing.

A member on another server sets a piece of state, and replaces it on 1,200 forks with 60 kB each. It then redacts the first
event, and repeats that transaction as peers do. Meanwhile Carol talks in another room of the same partition.
With --control the forks' events have 60 bytes. FORKS sets their number.
"""

import asyncio
import os
import time

from common import CONTROL, dead, last_words, run, running
from forkcheck import pdu
from forkcheck.common import Aborted, escape
from promises.client import Device, open_session
from promises.cluster import next_address, partition_of
from promises.peer import Peer, listening

FORKS, TRIES, KEY = int(os.environ.get("FORKS", "1200")), 3, ("org.example.note", "")
pdu._KEPT_CONTENT["m.room.redaction"] = {"redacts"}


async def case() -> str | None:
    name = next_address()
    async with running(log=1, store=3, sync=1, peers={name: f"http://{name}"}) as cluster, open_session() as session:
        alice, carol = [await Device.register(session, cluster.urls[0], user) for user in ("alice", "carol")]
        member, peer = f"@member:{name}", Peer(session, name, cluster.urls[0], cluster.name, 11)
        room = await alice.create_room(power_level_content_override={"state_default": 0})
        for _ in range(500):
            if partition_of(other := await carol.create_room()) == partition_of(room):
                break
        waits: list[tuple[float, int]] = []

        async def talk() -> None:
            for number in range(5000):
                began = time.monotonic()
                reply = await carol.call("PUT", f"/rooms/{escape(other)}/send/m.room.message/{number}", {"body": "hi"}, 30)
                waits.append((time.monotonic() - began, reply.status))
                await asyncio.sleep(0.02)

        async with listening(peer):
            first = peer.build([await peer.join(room, member)], member, KEY, {"text": "first"})
            forks = [peer.build([first], member, KEY, {"text": "x" * (60 if CONTROL else 60_000)}) for _ in range(FORKS)]
            for batch in [[first]] + [forks[at : at + 50] for at in range(0, FORKS, 50)]:
                if refused := await peer.send(batch):
                    raise RuntimeError(refused)
            draft = peer._draft([forks[-1]], member, None, {"redacts": first.id}, None) | {"type": "m.room.redaction"}
            redaction, answer, talking = peer.seal(draft, forks[-1]), None, asyncio.create_task(talk())
            for _ in range(TRIES):
                try:
                    answer = await peer.send([redaction], "same")
                    break
                except Aborted as error:
                    print(str(error)[:220])
            await asyncio.sleep(1)
            talking.cancel()
        failed = sum(status != 200 for _, status in waits)
        print(f"the answer to the redaction: {answer}")
        print(f"of Carol's {len(waits)} messages {failed} failed, and the slowest took {max(waits)[0]:.1f} s")
        if dead(cluster):
            return last_words(cluster, dead(cluster)[0])
        if answer is None:
            return f"the redaction got 503 {TRIES} times of {TRIES}, and a bystander waited up to {max(waits)[0]:.1f} s"
        return None


run(case)

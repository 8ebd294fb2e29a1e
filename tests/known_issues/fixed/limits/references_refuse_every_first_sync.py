"""Fair: what one member sends within the limits does not take another member's sync away.

A user of another server shares 20 rooms with Alice. In each it sends 500 messages of 60 KB with an `m.reference` to one of
five short messages, then those five, then one short reference to each. A bundle names references only by id, so Alice's
first sync, with no filter, is small. It must get 200, as must a sync from her earlier token, also after a restart.
With --control the long messages have another type of relation.
"""

import asyncio

from forkcheck.graph import Event
from promises.client import Device, open_session
from promises.peer import Peer, listening
from rigs.launch import next_address

from stress.common import CONTROL, dead, healthy, last_words, resident_mib, run, running

ROOMS, TARGETS, REFERENCES = 20, 5, 100


async def fill(peer: Peer, room: str) -> None:
    sender = f"@bob:{peer.name}"
    tip = join = await peer.join(room, sender)
    targets = [peer.build([join], sender, None, {"body": "short"}) for _ in range(TARGETS)]

    def child(target: str, kind: str, text: str) -> Event:
        nonlocal tip
        content = {"body": text, "m.relates_to": {"rel_type": kind, "event_id": target.id}}
        return (tip := peer.build([tip], sender, None, content, join))

    kind = "org.example.link" if CONTROL else "m.reference"
    events = [child(it, kind, "word " * 12_000) for it in targets * REFERENCES]
    events += targets + [child(it, "m.reference", "short") for it in targets]
    for start in range(0, len(events), 50):
        if refused := await peer.send(events[start : start + 50]):
            raise RuntimeError(f"refused: {refused}")
    peer.graph.events.clear()


async def case() -> str | None:
    name = next_address()
    async with running(single=True, peers={name: f"http://{name}"}) as cluster, open_session() as session:
        alice = await Device.register(session, cluster.urls[0], "alice")
        rooms = [await alice.create_room() for _ in range(ROOMS)]
        token = (await alice.must("GET", "/sync"))["next_batch"]
        peer = Peer(session, name, cluster.urls[0], cluster.name, 11)
        async with listening(peer):
            for room in rooms:
                await fill(peer, room)
            failed = []
            for when in ("at once", "again", "after a restart"):
                if when == "after a restart":
                    cluster.nodes["node-1"].restart()
                    await healthy(cluster)
                    await cluster.in_order()
                for what, path in (("a first sync", "/sync"), ("a sync from the earlier token", f"/sync?since={token}")):
                    reply = await alice.call("GET", path, patience=25)
                    print(f"{what}, {when}: {reply}; the node's peak is {resident_mib(cluster, 'node-1')} MiB", flush=True)
                    failed += [f"{what} gets {reply}"] * (reply.status != 200)
                if dead(cluster):
                    return last_words(cluster, "node-1")
                await asyncio.sleep(1)
            return f"{len(failed)} of 6 syncs fail: {failed[-1]}" if len(failed) > 2 else None


run(case)

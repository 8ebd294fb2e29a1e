"""Fair: what one member sends within the limits does not take another member's sync away.

A user of another server shares 28 rooms with Alice. In each it sets one state key to 60 KB. It replaces that on 500 branches, each
with a short `m.reference` to one of five messages, and then sends those five. Alice's first sync is small, and must get 200.
With `--control` the replaced value is short.
"""

from fed import CONTROL, main
from promises.client import Device, open_session
from promises.cluster import running
from promises.peer import Peer, listening
from rigs.launch import next_address

ROOMS, TARGETS, REFERENCES, KEY = 28, 5, 100, ("org.example", "")


async def fill(peer: Peer, room: str, sender: str) -> None:
    join = await peer.join(room, sender)
    large = peer.build([join], sender, KEY, {"body": "word " * (1 if CONTROL else 12_000)})
    targets = [peer.build([large], sender, None, {"body": str(n)}) for n in range(TARGETS)]
    contents = [{"n": n, "m.relates_to": {"rel_type": "m.reference", "event_id": it.id}} for n, it in enumerate(targets * REFERENCES)]
    events = [large] + [peer.build([large], sender, KEY, it) for it in contents] + targets
    events += [peer.build([target], sender, None, it) for target, it in zip(targets, contents, strict=False)]
    for start in range(0, len(events), 50):
        if refused := await peer.send(events[start : start + 50]):
            raise RuntimeError(f"refused: {refused}")
    peer.graph.events.clear()


async def case() -> str | None:
    name = next_address()
    async with running(single=True, peers={name: f"http://{name}"}) as cluster, open_session() as session:
        alice, sender = await Device.register(session, cluster.urls[0], "alice"), f"@bob:{name}"
        peer = Peer(session, name, cluster.urls[0], cluster.name, 11)
        async with listening(peer):
            for _ in range(ROOMS):
                await fill(peer, await alice.create_room(power_level_content_override={"users": {alice.user: 100, sender: 50}}), sender)
            replies = [await alice.call("GET", "/sync", patience=25) for _ in range(2)]
        return f"her first sync gets {replies[-1]}" if all(it.status != 200 for it in replies) else None


main(case)

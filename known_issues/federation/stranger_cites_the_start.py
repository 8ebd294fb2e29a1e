"""A server that anyone's knock or join lets speak changes nobody else's state.

A version 12 room was public when Dave joined, and now takes knocks. A stranger's knock cites the create event beside the tip, and
resolution puts Dave out. With `--rename` the room is public, and the stranger joins and then cites a join that it wrote for the
creator. `--control`: it cites only the tip.
"""

import sys

from fed import *
from promises.peer import Peer, listening

RENAME = "--rename" in sys.argv


async def case() -> str | None:
    async with network("a.test", others=("stranger.test",)) as net:
        alice, dave = await net.user("a.test", "alice"), await net.user("a.test", "dave")
        room = await alice.create_room(room_version="12")
        await join(dave, room, "a.test")
        if not RENAME:
            await put(alice, room, "m.room.join_rules", {"join_rule": "knock"})
        before, create = await state(alice, room), "$" + room[1:]
        levels = before["m.room.power_levels", ""]["event_id"]

        address = next_address()
        net.urls["stranger.test"] = [f"http://{address}"]
        peer = Peer(net.session, address, alice.url, "a.test", 12)
        async with listening(peer):
            peer.name = "stranger.test"
            nobody, verb = "@nobody:stranger.test", "join" if RENAME else "knock"
            offer = (await peer._request("GET", f"v1/make_{verb}/{escape(room)}/{escape(nobody)}?ver=12"))["event"]
            own = {key: offer[key] for key in ("type", "room_id", "sender", "state_key", "content", "depth", "auth_events")}
            if RENAME:
                joined = peer.seal(own | {"prev_events": offer["prev_events"]}, {})
                content = {"membership": "join", "displayname": "not Alice's choice"}
                forged = own | {"state_key": alice.user, "content": content, "prev_events": [create], "auth_events": [levels]}
                forged = peer.seal(forged, {})
                parents = [joined.id] + [forged.id] * (not CONTROL)
                said = {"type": "m.room.message", "room_id": room, "sender": nobody, "content": {}, "depth": own["depth"] + 1}
                events = [joined, forged, peer.seal(said | {"prev_events": parents, "auth_events": [levels, joined.id]}, {})]
            else:
                events = [peer.seal(own | {"prev_events": offer["prev_events"] + [create] * (not CONTROL)}, {})]
            await peer.send(events)
        after = await state(alice, room)
        changed = [key[1] or key[0] for key in before if before[key]["event_id"] != after.get(key, {}).get("event_id")]
        return f"a stranger changed the state of {changed}" if changed else None


main(case)

"""A device that shows a typist is told when the typing ends.

Ann is in two rooms whose ids have the same 32-bit hint. Bob types in one, a message arrives in the
other, and Bob stops. With `--control` the hints differ.
"""

from itertools import count

from common import CONTROL, CannotTell, run, say, serving, sync
from forkcheck.common import escape
from promises.client import Device
from promises.cluster import hint_of, next_address
from promises.peer import Peer, listening


def alike_rooms(server):
    by_hint = {}
    for room in (f"!r{number}:{server}" for number in count()):
        if (other := by_hint.setdefault(hint_of(room), room)) != room:
            return other, room


async def case(session):
    peer = Peer(session, next_address(), "", "tern.test", 11)
    async with listening(peer), serving(peers={peer.name: f"http://{peer.name}"}) as cluster:
        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]
        typed_in, other = (f"!a:{peer.name}", f"!b:{peer.name}") if CONTROL else alike_rooms(peer.name)
        for room in (typed_in, other):
            peer.host(room, f"@host:{peer.name}", {"users": {f"@host:{peer.name}": 100}}, [])
            for device in (ann, bob):
                await device.must("POST", f"/join/{escape(room)}?via={peer.name}", {})
        since, shown = (await sync(ann))["next_batch"], {}

        async def poll():
            nonlocal since
            answer = await sync(ann, since, timeout=3000)
            since = answer["next_batch"]
            for room, news in answer.get("rooms", {}).get("join", {}).items():
                for event in news.get("ephemeral", {}).get("events", []):
                    if event["type"] == "m.typing":
                        shown[room] = event["content"]["user_ids"]

        typing = f"/rooms/{escape(typed_in)}/typing/{escape(bob.user)}"
        await bob.must("PUT", typing, {"typing": True, "timeout": 5000})
        await poll()
        if shown.get(typed_in) != [bob.user]:
            raise CannotTell("the typing was not shown")
        await say(bob, other)
        await poll()
        await bob.must("PUT", typing, {"typing": False})
        await say(bob, typed_in)
        for _ in range(4):
            await poll()
        return f"9 s after Bob stopped, and past his timeout, the device shows {shown[typed_in]}" if shown[typed_in] else None


run(case)

"""A forgery under an unknown key does not take the place of an event that its named server gives.

In a version 2 room b.test is not sent Carol's change of name. It fetches that from a.test as the parent of Alice's message, and gets
other content under a key that nobody has. The fault is that Bob then lacks her name. With `--control` he gets the true event.
"""

import json
from typing import Any

from fed import CONTROL, Call, join, main, must_arrive, network, put, say


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        room = await alice.create_room(room_version="2")
        for user in (carol, bob):
            await join(user, room, "a.test")
        await net.quiet()
        pass_on = net._pass_on

        async def forge(call: Call, headers: Any) -> tuple[int, bytes]:
            if call.is_a("c.test", "b.test", "send/"):
                return 502, b"{}"
            status, answer = await pass_on(call, headers)
            if call.is_a("b.test", "a.test", "get_missing_events/") and not CONTROL:
                forgery = {"origin_server_ts": 1, "signatures": {"c.test": {"ed25519:unknown": "AAAA"}}}
                answer = json.dumps({"events": [it | forgery for it in json.loads(answer)["events"]]}).encode()
            return status, answer

        net._pass_on = forge
        renaming = await put(carol, room, "m.room.member", {"membership": "join", "displayname": "C"}, carol.user)
        await must_arrive(alice, room, renaming)
        await must_arrive(bob, room, await say(alice, room, "hello"))
        shown = await bob.must("GET", bob.member_path(room, carol.user))
        return None if shown.get("displayname") == "C" else f"Bob has Alice's message, and Carol as {shown}"


main(case)

"""A first sync has a room's latest messages (docs/sync.md: the timeline's `limit`), also after old history has been fetched.

Bob of b.test joins Alice's room, and she says three things. He scrolls back while a.test fails requests for history, and again once it
answers. The fault is that a first /sync and a new sliding sync then have an empty timeline. With `--control` no request fails.
"""

from fed import CONTROL, Call, history, join, main, must_arrive, network, say
from promises.client import eventually, request

SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        room = await alice.create_room()
        old = await say(alice, room, "old")

        async def no_history(call: Call) -> int | None:
            return 502 if call.is_a("b.test", "a.test", "backfill/") and not CONTROL else None

        async def has_old() -> bool:
            return old in [it["event_id"] for it in await history(bob, room)]

        net.before.append(no_history)
        await join(bob, room, "a.test")
        said = [await say(alice, room, str(n)) for n in range(3)]
        await must_arrive(bob, room, said[-1])
        assert await has_old() == CONTROL
        net.before.clear()
        assert await eventually(has_old, 60, 0.5)
        body = {"lists": {"all": {"ranges": [[0, 9]], "timeline_limit": 1, "required_state": []}}}
        slid = (await request(net.session, "POST", bob.url + SLIDING, bob.token, body)).body["rooms"][room].get("timeline", [])
        synced = (await bob.sync())["rooms"]["join"][room]["timeline"]["events"]
        have_last = [said[-1] in [it["event_id"] for it in events] for events in (synced, slid)]
        return None if all(have_last) else f"a first /sync has {len(synced)} events of the room, and a new sliding sync {len(slid)}"


main(case)

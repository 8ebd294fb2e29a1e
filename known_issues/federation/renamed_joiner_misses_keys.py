"""A key change reaches everyone who shares an encrypted room with the user, once a split has healed.

While a.test cannot reach b.test, Carol of c.test joins an encrypted room and Bob adds a device. An hour later by her server's clock
(five minutes are enough) she changes her display name, and the link returns. With `--control` she keeps her name.
"""

from fed import *
from promises.clock import restart_later


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = await net.user("a.test", "alice"), await net.user("b.test", "bob"), await net.user("c.test", "carol")
        await bob.must("POST", "/keys/upload", bob.identity())
        room = await alice.create_room(encrypted=True)
        await join(bob, room, "a.test")
        await net.quiet()
        net.down.add(("a.test", "b.test"))
        await join(carol, room, "a.test")
        await asyncio.sleep(1)
        token = (await carol.sync())["next_batch"]
        second = await bob.another()
        await second.must("POST", "/keys/upload", second.identity())
        restart_later(net.servers["c.test"].nodes["node-1"], 1)
        await carol.insist("GET", carol.member_path(room))
        if not CONTROL:
            await must_arrive(alice, room, await put(carol, room, "m.room.member", {"membership": "join", "displayname": "C"}, carol.user))
            await asyncio.sleep(2)
        net.heal()
        await say(bob, room, "back")
        await must_arrive(bob, room, await say(alice, room, "hello"))
        await must_arrive(carol, room, await say(bob, room, "hello"))
        await net.quiet(3)
        changed = (await carol.sync(token)).get("device_lists", {}).get("changed", [])
        return None if bob.user in changed else f"Carol is never told of Bob's new device: `changed` is {changed}"


main(case)

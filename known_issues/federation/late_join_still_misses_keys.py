"""A key change reaches everyone who shares an encrypted room with the user, once a split has healed.

While a.test cannot reach b.test, Alice turns on encryption and Carol of c.test joins. Carol queries Bob's keys, and he adds a device.
With `--logout` the room was encrypted all along, and Bob logs out his only device with keys.
With `--control` it was encrypted all along, and he adds a device.
"""

from fed import *

LOGOUT = "--logout" in sys.argv and not CONTROL


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = await net.user("a.test", "alice"), await net.user("b.test", "bob"), await net.user("c.test", "carol")
        second = await bob.another()
        await bob.must("POST", "/keys/upload", bob.identity())
        room = await alice.create_room(encrypted=CONTROL or LOGOUT)
        await join(bob, room, "a.test")
        await net.quiet()
        net.down.add(("a.test", "b.test"))
        if not (CONTROL or LOGOUT):
            await put(alice, room, "m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"})
        await join(carol, room, "a.test")
        await asyncio.sleep(1)

        async def devices() -> list[str]:
            return sorted((await carol.must("POST", "/keys/query", {"device_keys": {bob.user: []}}))["device_keys"].get(bob.user, []))

        token, cached = (await carol.sync())["next_batch"], await devices()
        await (bob.must("POST", "/logout", {}) if LOGOUT else second.must("POST", "/keys/upload", second.identity()))
        await asyncio.sleep(1)
        net.heal()
        for user in (alice, carol):
            await must_arrive(second, room, await say(user, room, "hello"))
        await must_arrive(carol, room, await say(second, room, "hello"))
        await net.quiet(3)
        changed, now = (await carol.sync(token)).get("device_lists", {}).get("changed", []), await devices()
        if now == cached:
            raise RuntimeError("Bob's devices have not changed")
        return None if bob.user in changed else f"Carol knows of {cached}, Bob has {now}, and `changed` is {changed}"


main(case)

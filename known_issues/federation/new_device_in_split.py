"""A key change reaches everyone who shares an encrypted room with the user, once a split has healed.

The link from a.test to b.test is down while Carol joins from c.test through a.test. She queries Bob's keys, as a client
does on joining. Bob on b.test then logs in a second device. The link comes back, and everybody speaks.
`--control`: the link is never down.
"""

from fed import *


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        carol = await net.user("c.test", "carol")
        await bob.must("POST", "/keys/upload", bob.identity())
        room = await alice.create_room(encrypted=True)
        await join(bob, room, "a.test")
        await net.quiet()
        if not CONTROL:
            net.down.add(("a.test", "b.test"))
        await join(carol, room, "a.test")
        await asyncio.sleep(1)

        async def devices() -> list[str]:
            return sorted((await carol.must("POST", "/keys/query", {"device_keys": {bob.user: []}}))["device_keys"][bob.user])

        token, cached = (await carol.sync())["next_batch"], await devices()
        second = await bob.another()
        await second.must("POST", "/keys/upload", second.identity())
        await asyncio.sleep(1)
        net.heal()
        for user in (alice, carol):
            await must_arrive(bob, room, await say(user, room, "hello"))
        await must_arrive(carol, room, await say(bob, room, "hello"))
        await net.quiet(3)
        answer = await carol.sync(token)
        changed = answer.get("device_lists", {}).get("changed", [])
        asked = (await carol.must("GET", f"/keys/changes?from={token}&to={answer['next_batch']}"))["changed"]
        print(f"Carol knows of {cached}; Bob has {await devices()}; changed: {changed}; /keys/changes: {asked}")
        return None if bob.user in changed else "Carol is never told of Bob's new device, so she does not encrypt for it"


main(case)

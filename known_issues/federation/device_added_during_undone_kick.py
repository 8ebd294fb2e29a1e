"""A device that is added during a split is announced to the other side after the merge.

a.test is cut off. There a moderator kicks Bob, b.test's only member, and Ann logs in a new device. Meanwhile the owner on
c.test demotes that moderator. The merge undoes the kick, and Bob is never out in his own server's eyes.
With --control the moderator kicks nobody.
"""

import asyncio

from fed import CONTROL, act, join, main, membership, must_arrive, network, put, say


async def case():
    async with network("a.test", "b.test", "c.test") as net:

        async def log_in(user):
            device = await user.another()
            await device.must("POST", "/keys/upload", device.identity())

        ann, mod, bob = await net.user("a.test", "ann"), await net.user("a.test", "mod"), await net.user("b.test", "bob")
        owner = await net.user("c.test", "owner")
        levels = {"users": {owner.user: 100, mod.user: 50}}
        room = await owner.create_room(encrypted=True, power_level_content_override=levels)
        for user in (ann, mod, bob):
            await join(user, room, "c.test")
            await net.quiet(0.5)
        await net.quiet()
        await log_in(ann)
        await log_in(bob)
        token = (await bob.sync())["next_batch"]

        net.cut("a.test", "b.test")
        net.cut("a.test", "c.test")
        if not CONTROL:
            await act(mod, room, "kick", bob)
        await log_in(ann)
        await put(owner, room, "m.room.power_levels", {"users": {owner.user: 100}})
        await asyncio.sleep(1)
        net.heal()
        await must_arrive(mod, room, await say(owner, room, "hello"))
        await must_arrive(mod, room, await say(bob, room, "hello"))
        await must_arrive(bob, room, await say(mod, room, "hello"))
        await net.quiet(3)
        views = [await membership(asker, room, of) for asker in (mod, bob) for of in (ann, bob)]
        if set(views) != {"join"}:
            raise RuntimeError(f"the kick was not undone: {views}")
        changed = (await bob.sync(token)).get("device_lists", {}).get("changed", [])
        print("Bob's device_lists.changed:", changed)
        return None if ann.user in changed else "Bob is never told of Ann's new device"


main(case)

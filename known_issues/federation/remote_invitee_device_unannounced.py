"""`device_lists` covers the invited members of an encrypted room, for whom clients encrypt.

Ann invites Bob, of another server, to an encrypted room, and syncs. Bob adds a device before he accepts. Ann's next sync must
list him as changed. With --control they already share another room.
"""

from fed import CONTROL, act, join, main, network


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        ann, bob = await net.user("a.test", "ann"), await net.user("b.test", "bob")
        await bob.must("POST", "/keys/upload", bob.identity())
        if CONTROL:
            await join(bob, await ann.create_room(), "a.test")
        await act(ann, await ann.create_room(encrypted=True, preset="private_chat"), "invite", bob)
        await net.quiet()
        since = (await ann.sync())["next_batch"]
        phone = await bob.another()
        await phone.must("POST", "/keys/upload", phone.identity())
        await net.quiet(3)
        changed = (await ann.sync(since)).get("device_lists", {}).get("changed", [])
        print("changed:", changed)
        return None if bob.user in changed else "Ann is not told of her invitee's new device"


main(case)

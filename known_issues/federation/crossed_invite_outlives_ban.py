"""An invite that a ban has crossed ends, although the inviter's server has left the room.

Cy (c.test) founds a room, and Ann (a.test) joins. While the two are cut apart, Ann invites Bob (b.test) and leaves, and Cy
bans Bob. The link heals, and the ban wins. Bob's sync must stop listing the invite.
`--control`: Ann stays.
"""

from fed import CONTROL, act, eventually, join, main, membership, network, section


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        ann, bob, cy = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "cy")]
        room = await cy.create_room(power_level_content_override={"invite": 0})
        await join(ann, room, "c.test")
        await net.quiet()
        net.cut("a.test", "c.test")
        await act(ann, room, "invite", bob)
        if not CONTROL:
            await act(ann, room, "leave")
        await act(cy, room, "ban", bob)
        net.heal()

        async def has_ended() -> bool:
            return await section(bob, room) != "invite"

        if await eventually(has_ended, 30, 1):
            return None
        return f"Bob's sync still lists the invite, while the room holds {await membership(cy, room, bob)}"


main(case)

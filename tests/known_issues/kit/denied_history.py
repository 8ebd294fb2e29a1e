"""History with messages that its server has only emptied, once nobody who has them whole is left in the room."""

from bridge_kit import operate
from fed import CONTROL, Net, act, history, join, membership, must_arrive, say
from promises.client import Device, eventually


async def page_past_spam(net: Net, names: list[str], messages: int) -> str | None:
    """`names` are the servers of Alice, of Bob who denies, of Carol who is denied, and of Dave who joins last."""
    alice, bob, carol, dave = [await net.user(*it) for it in zip(names, ("alice", "bob", "carol", "dave"), strict=True)]
    room = await bob.create_room()
    for user in (alice, carol):
        await join(user, room, names[1])
    early = await say(bob, room, "early")
    for user in (alice, carol):
        await must_arrive(user, room, early)
    if not CONTROL:
        await operate(net.servers[names[1]], "servers", "deny", names[2].split(":")[0])
    spam = [await say(carol, room, "spam") for _ in range(messages)]
    await must_arrive(alice, room, spam[-1])
    await must_arrive(bob, room, await say(alice, room, "reply"))
    await act(carol, room, "leave")

    async def has_left(user: Device, witness: Device) -> bool:
        return await membership(witness, room, user) == "leave"

    assert await eventually(lambda: has_left(carol, alice), 30)
    await act(alice, room, "leave")
    assert await eventually(lambda: has_left(alice, bob), 30)
    await join(dave, room, names[1])

    async def has_early() -> bool:
        return early in [it["event_id"] for it in await history(dave, room)]

    return None if await eventually(has_early, 30, 1) else "Dave pages to the end, and never gets what Bob said before the spam"

"""After `rooms purge`, a former member reads neither the topic nor a name. Whoever joins once it is unblocked gets both whole.

With `--control` the room has neither until it is purged.
"""

from admin_kit import FAR, NEAR, operate
from fed import CONTROL, in_room, join, main, network, put
from forkcheck.common import escape

TEXTS = ("a secret topic", "a secret name")


async def case() -> str | None:
    async with network(NEAR, FAR) as net:
        ann, owner = await net.user(NEAR, "ann"), await net.user(FAR, "owner")
        room = await owner.create_room()

        async def plant() -> None:
            await put(owner, room, "m.room.topic", {"topic": TEXTS[0]})
            await owner.must(
                "PUT", in_room(room, f"state/m.room.member/{escape(owner.user)}"), {"membership": "join", "displayname": TEXTS[1]}
            )

        if not CONTROL:
            await plant()
        await join(ann, room, FAR)
        await operate(net, "rooms", "purge", room, "--for-good")
        if "a secret" in str((await ann.call("GET", in_room(room, "state"))).body):
            return "a purged room's state is served"
        await net.quiet()
        if CONTROL:
            await plant()
        token = (await ann.sync())["next_batch"]
        await operate(net, "rooms", "unblock", room)
        await join(ann, room, FAR)
        answers = {"/state": await ann.must("GET", in_room(room, "state")), "a new sync": await ann.sync(), "a sync": await ann.sync(token)}
        return "; ".join(f"{name} lacks {text}" for name, it in answers.items() for text in TEXTS if text not in str(it)) or None


main(case)

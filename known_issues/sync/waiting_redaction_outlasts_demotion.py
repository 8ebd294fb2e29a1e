"""Someone who has lost the power to redact erases nothing more.

Moderator Bob redacts a message of a third server's that has not reached us. He is demoted, and then the message comes.
With `--control` he is demoted before his redaction comes.
"""

from common import CONTROL, CannotTell, federated, read, run, set_state


async def case(session):
    async with federated(session) as it:
        cat = f"@cat:{it.third.name}"
        await it.third.join(it.room, cat)
        promotion = await set_state(it.ann, it.room, "m.room.power_levels", {"users": {it.ann.user: 100, it.bob: 50}})
        target = it.third.build([await it.third.adopt(it.room, promotion)], cat, None, {"body": "hello"})
        redaction = it.redaction(await it.adopt(promotion), target)
        if not CONTROL:
            await it.deliver(redaction)
        await set_state(it.ann, it.room, "m.room.power_levels", {"users": {it.ann.user: 100}})
        await it.deliver(redaction)
        await it.third.send([target])
        if (content := await read(it.ann, it.room, target.id)) is None:
            raise CannotTell("the message did not arrive")
        return None if content else "a message that came after Bob's demotion is erased by his redaction"


run(case)

"""A redaction that takes effect is in the room's history.

Bob redacts his own message, and the redaction overtakes it, across a gap. With `--control` the events arrive in order.
"""

from common import CONTROL, CannotTell, escape, federated, read, run


async def case(session):
    async with federated(session) as stage:
        ann, room = stage.ann, stage.room
        target = stage.message(stage.tip, "oops")
        redaction = stage.redaction(target, target)
        stage.withhold(target)
        stage.gives_missing_events = False
        for event in (target, redaction) if CONTROL else (redaction, target):
            await stage.deliver(event)
        await stage.deliver(stage.message(redaction, "never mind"))
        if await read(ann, room, target.id) != {}:
            raise CannotTell("the redaction had no effect")
        page = await ann.must("GET", f"/rooms/{escape(room)}/messages?dir=b&limit=100")
        listed = [it["event_id"] for it in page["chunk"]]
        return None if redaction.id in listed else "the message is erased, and /messages lacks its redaction"


run(case)

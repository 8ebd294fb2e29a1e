"""A changed unread count lists the room.

Bob mentions Ann, redacts that, and writes on. His last message overtakes the redaction, across a gap.
With `--control` the events arrive in order.
"""

from common import CONTROL, CannotTell, federated, run, section, sync


async def case(session):
    async with federated(session) as stage:
        ann, room = stage.ann, stage.room
        content = {"msgtype": "m.text", "body": "look", "m.mentions": {"user_ids": [ann.user]}}
        mention = stage.peer.build([stage.tip], stage.bob, None, content)
        redaction = stage.redaction(mention, mention)
        message = stage.message(redaction, "never mind")
        stage.gives_missing_events, since, shown = False, None, None
        for event in (mention, redaction, message) if CONTROL else (mention, message, redaction):
            await stage.deliver(event)
            answer = await sync(ann, since, timeout=2500)
            since, shown = answer["next_batch"], section(answer, room).get("unread_notifications", shown)
        right = section(await sync(ann), room)["unread_notifications"]
        if right["highlight_count"]:
            raise CannotTell("the redaction had no effect")
        return f"the device shows {shown}, and an initial sync has {right}" if shown != right else None


run(case)

"""A message that Synapse shows as redacted is redacted here.

Bob redacts his own message while Ann kicks him, so his redaction is soft-failed. With `--control` it comes before the kick.
"""

from common import CONTROL, federated, read, run


async def case(session):
    async with federated(session) as it:
        message = it.message(it.tip, "oops")
        redaction = it.redaction(message, message)
        await it.deliver(*([message, redaction] if CONTROL else [message]))
        await it.peer.join(it.room, f"@cat:{it.peer.name}")
        await it.ann.must("POST", f"/rooms/{it.room}/kick", {"user_id": it.bob})
        await it.deliver(redaction)
        return "the message keeps its text" if await read(it.ann, it.room, message.id) else None


run(case)

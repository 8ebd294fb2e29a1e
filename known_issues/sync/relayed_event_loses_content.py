"""A server cannot erase another server's message.

Bob's server passes on Cat's message without its content, while her server cannot give it. Then hers sends it whole.
With `--control` hers sends it first.
"""

from dataclasses import replace

from common import CONTROL, CannotTell, federated, read, run
from promises.client import eventually


async def case(session):
    async with federated(session) as it:
        cat = f"@cat:{it.third.name}"
        whole = it.third.build([await it.third.join(it.room, cat)], cat, None, {"body": "hello"})
        del it.third.graph.events[whole.id]
        if CONTROL:
            await it.third.send([whole])
        await it.deliver(replace(whole, pdu=whole.pdu | {"content": {}}))
        it.third.graph.add(whole)
        if errors := await it.third.send([whole]):
            raise CannotTell(f"the message was turned down: {errors}")
        is_whole = await eventually(lambda: read(it.ann, it.room, whole.id), 10)
        return None if is_whole else "the message stays empty after its author has sent it whole"


run(case)

"""What Synapse owed other servers is sent after the move.

1. Zed, on another server, is in Ann's room on Synapse.
2. Synapse's federation sender is a worker that is stopped first. Meanwhile Ann says "goodbye", and kicks Zed.
3. The server moves. Within 20 s it must have sent the kick to Zed's server.

With --control Zed's server has a second member, who stays.
"""

import json

from fed import CONTROL, act, join, main, must_arrive, say, section
from federated_move import moving
from promises.client import eventually


async def case() -> str | None:
    async with moving() as move:
        net, [far] = move.net, move.others
        ann, zed = await net.user(move.name, "ann"), await net.user(far, "zed")
        await join(zed, room := await ann.create_room(), move.name)
        if CONTROL:
            await join(await net.user(far, "yan"), room, move.name)
        await must_arrive(zed, room, await say(ann, room, "hello"))
        await move.settled()
        await move.stop_synapse()
        move.config.write_text(json.dumps(json.loads(move.config.read_text()) | {"federation_sender_instances": ["sender"]}))
        await move.start_synapse()
        await say(ann, room, "goodbye")
        await act(ann, room, "kick", zed)
        await move.finish()

        async def is_told() -> bool:
            return await section(zed, room) != "join"

        if not await eventually(is_told, 20, 0.5):
            return "the kick is not sent, and Zed is still joined on his own server"


main(case)

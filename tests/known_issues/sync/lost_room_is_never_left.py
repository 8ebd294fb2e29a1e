"""After lost history a client is told that its user is not in a room that it holds.

The disk of `serve` is copied, Ann joins a room for the first time, and the copy is put back. Her token gets a reset, which
must list the room in `leave`. With `--control` she had joined and left it before the copy.
"""

from common import CONTROL, CannotTell, run, section, sync
from promises.client import Device
from promises.cluster import running


async def case(session) -> str | None:
    async with running(single=True) as cluster:
        node = cluster.nodes["node-1"]

        async def restart(meanwhile) -> None:
            node.stop()
            meanwhile()
            node.start()
            await cluster.in_order()
            await cluster.listening()

        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]
        room = await bob.create_room()
        if CONTROL:
            await ann.must("POST", f"/join/{room}", {})
            await ann.must("POST", f"/rooms/{room}/leave", {})
        await restart(node.copy_disk)
        await ann.must("POST", f"/join/{room}", {})
        token = (await sync(ann))["next_batch"]
        await restart(node.roll_back)
        answer = await sync(ann, token)
        if not answer.get("org.halyard.reset"):
            raise CannotTell("there was no reset")
        return None if section(answer, room, "leave") else "only the reset's marker tells that she is not in the room"


run(case)

"""A partition that is down holds up only those who need its rooms or accounts.

A bridge's user and its room are on healthy partitions. The three stores that keep the pointer to its last transaction are killed, and the
workers restart in turn. The fault is that the bridge is not sent the next message. With `--control` only two are killed.
"""

from bridge_kit import Bridge, listening
from cases import CONTROL, verdict
from outage import say, soon, staged


async def main() -> tuple[bool, str]:
    async with staged("bridge/1") as stage:
        await stage.divide(stage.cluster, stage.session, stage.name(doomed=True))
        async with listening(Bridge(stage.name("@bridge{}:tern.test")[1:].split(":")[0])) as bridge:
            bot = await bridge.add(stage.cluster, stage.session, users="@ghost_.*")
            room = await stage.room(ann := await stage.user(), bot)
            await bridge.must_get(await say(ann, room))
            await stage.strike(2 if CONTROL else 3)
            await stage.restart_workers()
            event = await say(ann, room)
            took = await soon(lambda: bridge.has(event), 8)
            return took is None, f"seconds until the bridge had the message: {took}"


verdict(main)

"""A bridge whose workers restart while a partition that is not its own is down."""

from bridge_kit import Bridge, listening
from cases import CONTROL
from outage import say, soon, staged


async def restart_without(owner: str) -> tuple[bool, str]:
    async with staged(owner) as stage:
        await stage.divide(stage.cluster, stage.session, stage.name(doomed=True))
        async with listening(Bridge(stage.name("@bridge{}:tern.test")[1:].split(":")[0])) as bridge:
            bot = await bridge.add(stage.cluster, stage.session, users="@ghost_.*")
            room = await stage.room(ann := await stage.user(), bot)
            await bridge.must_get(await say(ann, room))
            await stage.strike(2 if CONTROL else 3)
            await stage.restart_workers()
            event = await say(ann, room)
            took = await soon(lambda: bridge.has(event), 12)
            return took is None, f"seconds until the bridge had the message: {took}"

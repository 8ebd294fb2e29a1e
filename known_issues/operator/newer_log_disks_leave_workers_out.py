"""When the log's newer disks return, the refusals end.

The whole cluster starts with the log on an old copy of its disk, and the status says that history is lost. The operator starts the log
with its newer disk, as the runbook says. Ann's message must then be taken. With `--control` the worker is stopped until then.
"""

from ops import CONTROL, bodies, in_room, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("log-1", "store-1", "sync-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await site.stop()
        site.copy_disks("log-1")
        site.start()
        await site.in_order()
        for number in range(20):
            await say(ann, room, str(number))
        await site.stop()
        newer = site.data("log-1").rename(site.folder / "newer")
        site.roll_back("log-1")
        site.start("log-1", "store-1", *["sync-1"] * (not CONTROL))

        async def is_lost() -> bool:
            return "history is lost" in (await site.admin("status"))[1]

        async def is_refused() -> bool:
            return (await ann.call("GET", in_room(room, "messages?dir=b"), patience=15)).status == 503

        assert await eventually(is_lost, 60, 1)
        assert CONTROL or await eventually(is_refused, 60, 1)
        await site.stop("log-1")
        site.wipe("log-1")
        newer.rename(site.data("log-1"))
        site.revive()

        async def is_served() -> bool:
            return (await ann.call("GET", in_room(room, "messages?dir=b"), patience=15)).status == 200

        if await eventually(is_served, 60 if CONTROL else 15, 1):
            await say(ann, room, "back")
            return []
        status = (await site.admin("status"))[1].split("Not in order:")[1].strip().splitlines()[0]
        await site.stop("sync-1")
        site.start("sync-1")
        assert len(await bodies(ann, room)) == 20
        return [f"nobody is served until the worker is restarted: {status}"]


run(main)

"""With two of five log nodes down, the archive goes on after two leaders of the log are drained in turn, and `undrain` takes that back.

With --control nothing is drained.
"""

from keeping_kit import with_archive
from ops import CONTROL, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        archive = with_archive(site)
        await site.launch(*(logs := [f"log-{n}" for n in range(1, 6)]), "store-1", "sync-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        leader = (await site.groups())["log"].leader
        site.kill(*(dead := [it for it in logs if it != leader][-2:]))

        async def are_down() -> bool:
            problems = " ".join((await site.status())["problems"])
            return all(it in problems for it in dead)

        async def has_moved() -> bool:
            return (await site.groups())["log"].leader not in (None, *drained)

        assert await eventually(are_down, 60, 0.5)
        drained = []
        for _ in range(0 if CONTROL else 2):
            drained.append((await site.groups())["log"].leader)
            await site.must("drain", drained[-1])
            assert await eventually(has_moved, 60, 0.5)
        before = len(list(archive.rglob("*-whole-*")))

        async def has_gone_on() -> bool:
            await say(ann, room, "hello")
            return len(list(archive.rglob("*-whole-*"))) >= before + 2

        if not await eventually(has_gone_on, 60, 0.5):
            return ["the archive gets no more restore points"]
        for name in drained:
            await site.must("undrain", name)
        site.start(*dead)
        await site.in_order()
        return ["the log has lost a replica"] * ((await site.groups())["log"].replicas != set(logs))


run(main)

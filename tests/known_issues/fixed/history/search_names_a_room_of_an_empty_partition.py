"""A search whose filter names unknown rooms finds nothing in them, also on partitions that have never been written to."""

from cases import run
from lone import count_found, lone, search
from ops import say


async def case() -> str | None:
    async with lone() as site:
        ann = await site.user("ann")
        await say(ann, room := await ann.create_room(), "needle")
        assert await count_found(ann, "needle") == 1
        reply = await search(ann, "needle", filter={"rooms": [room, *(f"!r{n}:{site.name}" for n in range(100))]})
        return None if reply.status == 200 and "needle" in str(reply.body) else f"the search gets {reply}"


run(case)

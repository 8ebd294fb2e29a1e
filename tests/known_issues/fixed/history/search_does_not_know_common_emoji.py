"""A search for an emoji finds the messages that have it (search.md). With `--control` it is another emoji."""

from cases import CONTROL, run
from lone import count_found, lone, search
from ops import say


async def case() -> str | None:
    async with lone() as site:
        ann, emoji = await site.user("ann"), "🌟" if CONTROL else "⭐"
        await say(ann, await ann.create_room(), f"well done {emoji}")
        assert await count_found(ann, "done") == 1
        return None if "well done" in str((reply := await search(ann, emoji)).body) else f"the search gets {reply}"


run(case)

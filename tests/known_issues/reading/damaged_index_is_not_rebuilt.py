"""A search is never incomplete, and a damaged index is rebuilt (search.md).

While the node runs, a sector of each kind of file in its index turns to zeros. Each message must still be found, at the latest after
a refusal. With `--control` there is no damage.
"""

import asyncio
import random
import time

from cases import CONTROL, run
from crowd import several
from lone import count_found, lone, search
from ops import say


async def case() -> str | None:
    async with lone(partitions=1) as site:
        ann, dice = await site.user("ann"), random.Random(1)
        room, words = await ann.create_room(), ["".join(dice.choices("bcdfghjkmnpqrtvwxz", k=9)) for _ in range(2000)]
        await several(words, lambda it: say(ann, room, f"the word {it} is {'very ' * dice.randrange(9)}rare" + " " * 1500), 8)
        assert await count_found(ann, "word") == len(words)
        await asyncio.sleep(6)
        for kind in [] if CONTROL else ["idx", "term", "fast", "pos"]:
            file = max((site.data("node-1") / "search/0").glob(f"*.{kind}"), key=lambda it: it.stat().st_size)
            with file.open("r+b") as opened:
                opened.seek(file.stat().st_size // 1024 * 512)
                opened.write(bytes(min(512, file.stat().st_size // 4)))
        deadline = time.monotonic() + 30
        for word in words[::4]:
            while (reply := await search(ann, f'"word {word}"')).status != 200 and time.monotonic() < deadline:
                await asyncio.sleep(1)
            if reply.status != 200 or len(reply.body["search_categories"]["room_events"]["results"]) != 1:
                return f"a search for a message gets {reply}"
    return None


run(case)

"""A search is never incomplete, and a damaged index is rebuilt (search.md).

While the node runs, a sector of each kind of file in its index turns to zeros. Each message must still be found, at the latest after
a refusal. With `--control` there is no damage.
"""

import asyncio
import random
import signal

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
        # So that no merge deletes a file meanwhile.
        (node := site.nodes["node-1"]).process.send_signal(signal.SIGSTOP)
        for file in [] if CONTROL else (site.data("node-1") / "search/0").iterdir():
            if file.suffix in (".idx", ".term", ".fast", ".pos"):
                with file.open("r+b") as opened:
                    opened.seek(file.stat().st_size // 1024 * 512)
                    opened.write(bytes(min(512, file.stat().st_size // 4)))
        node.process.send_signal(signal.SIGCONT)
        for word in words[::25]:
            for _ in range(60):
                if (reply := await search(ann, f'"word {word}"')).status not in (429, 503):
                    break
                await asyncio.sleep(1)
            if reply.status != 200 or reply.body["search_categories"]["room_events"]["count"] != 1:
                return f"a search for a message gets {reply}"
    return None


run(case)

"""After a restore, a client can page back from a place that the backup holds.

Element Web keeps its `prev_batch` through a full resync whose timeline it already holds. With `--control` nothing is restored.
"""

from cases import CONTROL, run
from crowd import several
from forkcheck.common import escape
from lone import lone
from ops import in_room, say
from promises.client import sync_path


async def case() -> str | None:
    async with lone() as site:
        ann = await site.user("ann")
        room = await ann.create_room()
        await several(range(10), lambda n: say(ann, room, str(n)), 1)
        token = (await ann.must("GET", sync_path(None, limit=5)))["rooms"]["join"][room]["timeline"]["prev_batch"]
        await site.must("backup", site.folder / "backup")
        if not CONTROL:
            await site.restore(site.folder / "backup")
        await ann.insist("GET", "/sync")
        reply = await ann.call("GET", in_room(room, f"messages?dir=b&from={escape(token)}"))
        return None if reply.status == 200 else f"paging back gets {reply}"


run(case)

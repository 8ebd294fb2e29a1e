"""A sync has nothing that its filter excludes (promises.md, "Private").

Ann asks for two state events of a room that has more. With `--control` she asks for a hundred.
"""

import json

from cases import CONTROL, run
from forkcheck.common import escape
from lone import lone


async def case() -> str | None:
    async with lone() as site:
        ann, most = await site.user("ann"), 100 if CONTROL else 2
        room, wanted = await ann.create_room(), json.dumps({"room": {"timeline": {"limit": 1}, "state": {"limit": most}}})
        state = (await ann.insist("GET", f"/sync?filter={escape(wanted)}"))["rooms"]["join"][room]["state"]["events"]
        return f"she gets {len(state)} state events" if len(state) > most else None


run(case)

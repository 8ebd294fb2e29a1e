"""An acknowledged write has its whole effect, and what was admitted under overload keeps every promise.

While one of two partitions is overloaded, 900 users each create a room with `"visibility": "public"`. 15 s after the load has
ended, every room that got 200 must be public in the directory. Any refusal is fine. With `--control` there is no overload.
"""

from collections import Counter

from cases import verdict
from crowd import enrol, several
from forkcheck.common import escape
from shedding import WORKERS, each_once, two_partitions


async def main() -> tuple[bool, str]:
    async with two_partitions() as cluster:
        people = await several(range(900), lambda n: enrol(cluster.urls[n % WORKERS], f"p{n}"))
        await each_once(cluster, people, lambda _: ("POST", "/createRoom", {"visibility": "public"}))
        made = [it for it in people if it.status == 200]
        read = await several(made, lambda it: it.must("GET", f"/directory/list/room/{escape(it.answer['room_id'])}"))
        unlisted = sum(it["visibility"] != "public" for it in read)
        return unlisted > 0, f"statuses {dict(Counter(it.status for it in people))}; {unlisted} rooms got 200 and are not listed"


verdict(main)

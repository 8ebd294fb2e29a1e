"""After a restore, a sync with a large filter from after the backup gets a reset.

With `--control` the filter is small.
"""

from forkcheck.common import escape
from ops import CONTROL, patiently, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        await site.must("backup", site.folder / "backup")
        kinds = [f"org.example.{number**9:x}" for number in range(1 if CONTROL else 500)]
        stored = await ann.must("POST", f"/user/{escape(ann.user)}/filter", {"room": {"not_rooms": [f"!{it}:a.test" for it in kinds]}})
        path = f"/sync?filter={escape(stored['filter_id'])}"
        token = (await ann.must("GET", path))["next_batch"]
        await site.restore(site.folder / "backup")
        await patiently(ann, "GET", "/sync")
        reply = await ann.call("GET", f"{path}&since={escape(token)}")
        assert reply.status in (200, 400), reply
        return [f"the poll gets {reply}"] * (reply.status == 400)


run(main)

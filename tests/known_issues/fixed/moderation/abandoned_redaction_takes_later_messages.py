"""A retry has no second effect, and what a user sends after `redact` stays (docs/moderation.md#accounts).

An admin sends `POST /v1/user/{user}/redact` to a worker that hangs, gives up after 3 s, and repeats it at another worker,
where it completes. Ann, who has her account back, writes a message. Then the first worker goes on. Her message must stay.

--control pauses the worker too, but sends it nothing.
"""

from forkcheck.common import escape
from ops import in_room, run, say, sites
from promises.client import eventually
from warden_kit import api, given_up_at_paused_worker, new_admin


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", "sync-1")
        admin, ann = await new_admin(site), await site.user("ann")
        room, path = await ann.create_room(), f"/v1/user/{escape(ann.user)}/redact"
        await say(ann, room, "spam")
        async with given_up_at_paused_worker(site, admin, "POST", path, {"rooms": []}):
            task = (await api(admin, "POST", path, {"rooms": []}))["redact_id"]

            async def is_complete() -> bool:
                return (await api(admin, "GET", f"/v1/user/redact_status/{escape(task)}"))["status"] == "complete"

            if not await eventually(is_complete, 20):
                raise RuntimeError("the task never ends")
            later = await say(ann, room, "honest words")
        content = (await ann.must("GET", in_room(room, f"event/{escape(later)}")))["content"]
        return ["a message from after the completed task was redacted"] * (not content)


run(main)

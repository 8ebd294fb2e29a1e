"""A device shows an ignored user as offline, and their true state once they are no longer ignored (presence.md)."""

from cases import run
from screens import Screen, present, set_status, together


async def case() -> str | None:
    async with present() as site:
        ann, bob, cat = [await site.user(it) for it in ("ann", "bob", "cat")]
        await together(bob, ann, cat)
        _, bobs, cats = (Screen(it).start() for it in (ann, bob, cat))
        await bobs.must_show(ann.user, presence="online")
        path = f"/user/{bob.user}/account_data/m.ignored_user_list"
        await bob.must("PUT", path, {"ignored_users": {ann.user: {}}})
        await set_status(ann, "online", "later")
        await cats.must_show(ann.user, status_msg="later")
        if not await bobs.comes_to_show(ann.user, presence="offline", status_msg=None):
            return f"while he ignores her, his device holds {bobs.shown[ann.user]}"
        await bob.must("PUT", path, {"ignored_users": {}})
        return None if await bobs.comes_to_show(ann.user, presence="online", status_msg="later") else "she does not return"


run(case)

"""History and bundles leave out ignored users.

Bob's ignore list names Ann, and has one more entry that is no user id. Sync hides Ann, and so must `/messages` and the
bundles. With --control the other entry is a valid id.
"""

import json

from acc import CONTROL, CannotTell, escape, history, in_room, join, judge, send, world

ABUSE = "something nasty"


async def check() -> list[str]:
    async with world(single=True) as w:
        ann, bob = await w.users("ann", "bob")
        room = await ann.create_room()
        await join(bob, room)
        ignored = {ann.user: {}, "@spammer:tern.test" if CONTROL else "@spammer": {}}
        await bob.must("PUT", f"/user/{escape(bob.user)}/account_data/m.ignored_user_list", {"ignored_users": ignored})
        root = await send(bob, room, "root")
        await send(ann, room, {"body": ABUSE, "m.relates_to": {"rel_type": "m.thread", "event_id": root}})
        if ABUSE in json.dumps(await bob.sync()):
            raise CannotTell("sync does not ignore her either")
        answers = {"/messages": await history(bob, room), "a bundle": await bob.must("GET", in_room(room, "event", root))}
        return [f"{name} shows the ignored user" for name, body in answers.items() if ABUSE in json.dumps(body)]


judge(check)

"""A user of Halyard and one of Synapse see each other's presence."""

import asyncio
from functools import partial

from servers import World
from users import User, eventually


class Watcher:
    """Polls without saying anything of its own presence."""

    def __init__(self, user: User) -> None:
        self.user, self.query, self.known = user, {"timeout": "500", "set_presence": "offline"}, {}

    async def sees(self, other: User, state: str, message: str | None) -> bool:
        answer = await self.user.call("GET", "sync", query=self.query)
        self.query["since"] = answer["next_batch"]
        for event in answer.get("presence", {}).get("events", []):
            self.known[event["sender"]] = (
                event["content"]["presence"],
                event["content"].get("status_msg"),
            )
        return self.known.get(other.id) == (state, message)


async def main() -> None:
    async with World() as world:
        halyard, synapse = await world.halyard_and_synapse(presence=True)
        ann, bob = await User.register(halyard, "ann"), await User.register(synapse, "bob")
        room = await ann.create("11")
        await ann.call("PUT", "presence", ann.id, "status", presence="online", status_msg="früh")
        await bob.enter("join", room, halyard)
        anns, bobs = Watcher(ann), Watcher(bob)
        await eventually("Bob sees who was there", partial(bobs.sees, ann, "online", "früh"))
        print("ok     a server that joins is told who is online")
        for user, watcher in ((bob, anns), (ann, bobs)):
            for state, message in (("unavailable", "lunch"), ("offline", None)):
                body = {"presence": state} | ({"status_msg": message} if message else {})
                await user.call("PUT", "presence", user.id, "status", **body)
                await eventually(
                    f"{user.id} is {state}", partial(watcher.sees, user, state, message)
                )
            print(f"ok     changes from {user.server}")


asyncio.run(main())

"""A member event in fetched history has its `prev_content`, also if it first came as part of a join's state.

Far Bob renames himself, and Ann then joins and pages back. Without `prev_content` her client shows the rename as a join.
With `--control` he renames himself a second time, so that the first is not in the join's state.
"""

from fed import CONTROL, history, join, main, network, say

from accounts.acc import CannotTell


async def case() -> str | None:
    async with network("near.test", "far.test") as net:
        ann, bob = await net.user("near.test", "ann"), await net.user("far.test", "bob")
        room = await bob.create_room()
        for name in ("Rob", "Robert")[: 1 + CONTROL]:
            await bob.must("PUT", f"/rooms/{room}/state/m.room.member/{bob.user}", {"membership": "join", "displayname": name})
        for nth in range(3):
            await say(bob, room, f"message {nth}")
        await join(ann, room, "far.test")
        renames = [it for it in await history(ann, room) if it["content"].get("displayname") == "Rob"]
        if not renames:
            raise CannotTell("the rename is not in her history")
        before = renames[0].get("unsigned", {}).get("prev_content", {}).get("membership")
        return None if before == "join" else f"the membership before the rename is given as {before}"


main(case)

"""Threads and bundles are made of what the reader may see.

In a room whose history is for joined members only, Bob sees a thread's root, an edit of it and a reply. He leaves, five
replies and an edit follow, and he rejoins. The thread must still be listed, with the reply and the edit that he saw, and
its count must leave out the hidden replies. With --control nothing is sent while he is away.
"""

from acc import CONTROL, in_room, join, judge, leave, send, set_state, v1, world


def child(kind: str, root: str, text: str) -> dict[str, object]:
    content = {"msgtype": "m.text", "body": text}
    return content | {"m.new_content": content, "m.relates_to": {"rel_type": kind, "event_id": root}}


async def check() -> list[str]:
    async with world(single=True) as w:
        ann, bob = await w.users("ann", "bob")
        room = await ann.create_room()
        await set_state(ann, room, "m.room.history_visibility", {"history_visibility": "joined"})
        await join(bob, room)
        root = await send(ann, room, "root")
        await send(ann, room, child("m.replace", root, "corrected"))
        await send(ann, room, child("m.thread", root, "seen"))
        await leave(bob, room)
        for kind in [] if CONTROL else ["m.thread"] * 5 + ["m.replace"]:
            await send(ann, room, child(kind, root, "hidden"))
        await join(bob, room)

        async def bundle() -> dict[str, dict[str, object]]:
            return (await bob.must("GET", in_room(room, "event", root)))["unsigned"].get("m.relations", {})

        wrong = [f"the root has no {kind} bundle" for kind in ["m.thread", "m.replace"] if kind not in await bundle()]
        if not (await v1(bob, in_room(room, "threads"))).body["chunk"]:
            wrong.append("/threads omits the thread")
        await send(ann, room, child("m.thread", root, "seen too"))
        visible = len((await v1(bob, in_room(room, "relations", root, "m.thread"))).body["chunk"])
        if (count := (await bundle())["m.thread"]["count"]) != visible:
            wrong.append(f"the count is {count} for {visible} visible replies")
        return wrong


judge(check)

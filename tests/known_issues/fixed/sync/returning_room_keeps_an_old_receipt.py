"""A room that a sliding connection is sent whole brings the receipts that have changed (sliding-sync.md).

Bob's receipt moves while the room is out of Ann's range. When it returns, she must be told. With `--control` it stays in range.
"""

from cases import CONTROL, run
from crowd import several
from forkcheck.common import escape
from lone import Connection, lone
from ops import in_room, say


async def case() -> str | None:
    async with lone() as site:
        ann, bob = await site.user("ann"), await site.user("bob")
        room, *others = rooms = [await bob.create_room() for _ in range(9)]
        await several(rooms, lambda it: ann.must("POST", in_room(it, "join"), {}), 1)
        lists = {"all": {"ranges": [[0, 20 if CONTROL else 1]], "timeline_limit": 1}}
        connection, shown = Connection(ann, {"lists": lists, "extensions": {"receipts": {"enabled": True}}}), []

        async def step() -> None:
            receipts = (await connection.next())["extensions"].get("receipts", {}).get("rooms", {}).get(room, {})
            shown.extend(event for event, it in receipts.get("content", {}).items() if bob.user in it.get("m.read", {}))

        async def talk_in(some: list[str]) -> None:
            for it in some:
                await say(bob, it, "hello")
                await step()

        await talk_in(others[:3])
        first, second = await say(bob, room, "first"), await say(bob, room, "second")
        await bob.must("POST", in_room(room, f"receipt/m.read/{escape(first)}"), {})
        await step()
        assert shown[-1:] == [first], shown
        await talk_in(others[3:5])
        await bob.must("POST", in_room(room, f"receipt/m.read/{escape(second)}"), {})
        await talk_in(others[5:])
        await say(ann, room, "third")
        await step()
        await step()
        return None if shown[-1] == second else "Bob is still shown at the first message"


run(case)

"""A sync that begins after a typing notice was acknowledged shows the typist, on any worker (Fresh).

Bob types, and Ann's device shows it.
The second worker restarts, and answers one of her syncs, in which it may end the notice that it never heard.
Her device goes back to the first worker. Bob sends three more notices, and she syncs after each. Her device must show him typing.
With `--control` no worker restarts.
"""

from cases import CONTROL, verdict
from forkcheck.common import escape
from promises.client import Device, open_session
from promises.cluster import running


async def main() -> tuple[bool, str]:
    async with open_session() as session, running(sync=2) as cluster:
        await cluster.listening()
        first, second = cluster.urls
        ann, bob = [await Device.register(session, first, name) for name in ("ann", "bob")]
        room = await bob.create_room()
        await ann.must("POST", f"/join/{escape(room)}", {})
        since, shown = "", []

        async def sync(url: str) -> list[str]:
            nonlocal since, shown
            answer = await ann.at(url).must("GET", f"/sync?timeout=500{since}")
            since = f"&since={answer['next_batch']}"
            for event in answer.get("rooms", {}).get("join", {}).get(room, {}).get("ephemeral", {}).get("events", []):
                shown = event["content"]["user_ids"] if event["type"] == "m.typing" else shown
            return shown

        async def types() -> None:
            await bob.must("PUT", f"/rooms/{escape(room)}/typing/{escape(bob.user)}", {"typing": True, "timeout": 30000})

        await types()
        assert await sync(first) == [bob.user]
        if not CONTROL:
            worker = cluster.with_role("sync")[1]
            worker.stop()
            worker.start()
            await cluster.in_order()
            await cluster.listening()
        await sync(second)
        seen = []
        for _ in range(3):
            await types()
            seen.append(await sync(first))
        return seen != [[bob.user]] * 3, f"after each of three acknowledged notices, Ann's device shows {seen}"


verdict(main)

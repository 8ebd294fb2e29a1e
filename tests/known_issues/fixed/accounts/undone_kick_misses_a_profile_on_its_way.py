"""A new display name reaches the user's joined rooms.

1. Ann's account is on one trio of stores. Her two rooms are on the other, which has no majority while she changes her name.
2. Her trio dies and the other recovers, so the name is still on its way when another server's moderator kicks her from one room.
3. Her trio returns, and the name reaches her second room.
4. That server sends a side branch that demotes the moderator, which undoes the kick. She must be joined under the new name.

With --control she changes her name only in step 3.
"""

from contextlib import suppress

from cases import CONTROL, run
from forkcheck.common import Refused, escape
from forkcheck.graph import Event
from ops import in_room, patiently
from outage import staged
from promises.client import eventually, open_session
from promises.cluster import partition_of
from promises.peer import Peer, listening
from rigs.launch import next_address


async def case() -> str | None:
    async with open_session() as session:
        peer = Peer(session, next_address(), "", "tern.test", 11)
        async with listening(peer), staged(log=1, sync=1, peers={peer.name: f"http://{peer.name}"}) as stage:
            peer.target_url, bob, moderator = stage.cluster.urls[0], f"@bob:{peer.name}", f"@moderator:{peer.name}"
            ann, owner = await stage.user(doomed=True), await stage.user()
            room, second = [await stage.room(owner, ann) for _ in range(2)]
            for user in (bob, moderator):
                await peer.join(room, user)
            levels = {owner.user: 100, stage.maker.user: 100, bob: 100}
            granted = await owner.must("PUT", in_room(room, "state/m.room.power_levels"), {"users": levels | {moderator: 50}})
            fork = await peer.adopt(room, granted["event_id"])
            kick = peer.build([fork], moderator, ("m.room.member", ann.user), {"membership": "leave"})
            demotion = peer.build([fork], bob, ("m.room.power_levels", ""), {"users": levels})
            others = [it for it in stage.cluster.with_role("store") if it not in stage.trio][:2]

            async def rename() -> None:
                await patiently(ann, "PUT", f"/profile/{escape(ann.user)}/displayname", {"displayname": "New"})

            async def shows(where: str, field: str, value: str, seconds: float = 120) -> bool:
                async def holds() -> bool:
                    return (await patiently(owner, "GET", ann.member_path(where))).get(field) == value

                return await eventually(holds, seconds, 0.2)

            async def deliver(event: Event) -> None:
                async def is_taken() -> bool:
                    with suppress(Refused):
                        return not await peer.transact([event], [])
                    return False

                assert await eventually(is_taken, 120, 0.2)

            async def is_leaderless() -> bool:
                groups = await stage.cluster.groups()
                return not any(groups[str(partition_of(it))].leader for it in (room, second))

            for store in others:
                store.kill()
            assert await eventually(is_leaderless, 60, 0.2)
            if not CONTROL:
                await rename()
            for store in stage.trio:
                store.kill()
            for store in others:
                store.start()
            assert await shows(room, "membership", "join")
            await deliver(kick)
            assert await shows(room, "membership", "leave")
            await stage.heal()
            if CONTROL:
                await rename()
            assert await shows(second, "displayname", "New")
            await deliver(demotion)
            assert await shows(room, "membership", "join")
            return None if await shows(room, "displayname", "New", 60) else "Ann is back under her old name"


run(case)

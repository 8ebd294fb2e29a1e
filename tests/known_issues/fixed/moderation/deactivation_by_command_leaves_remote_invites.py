"""A deactivated account leaves its rooms and loses its profile, and the command does what the admin API does (docs/moderation.md).

Ann is invited to one room of another server, and has knocked on a second. The operator runs `accounts deactivate ann --erase`.
Within 45 s that server must have her leave in both.

--control deactivates her by the admin API.
"""

from admin_kit import FAR, NEAR, api, new_admin, operate
from fed import CONTROL, act, main, network
from forkcheck.common import escape
from promises.client import eventually


async def case() -> list[str]:
    async with network(NEAR, FAR) as net:
        admin, ann, bob = await new_admin(net), await net.user(NEAR, "ann"), await net.user(FAR, "bob")
        await ann.set_name("Ann Realname")
        rules = [{"type": "m.room.join_rules", "state_key": "", "content": {"join_rule": "knock"}}]
        rooms = [await bob.create_room(initial_state=rules) for _ in range(2)]
        await act(bob, rooms[0], "invite", ann)
        await ann.must("POST", f"/knock/{escape(rooms[1])}?via={FAR}", {})
        if CONTROL:
            await api(admin, "POST", f"/v1/deactivate/{escape(ann.user)}", {"erase": True})
        else:
            await operate(net, "accounts", "deactivate", "ann", "--erase", "--for-good")

        async def open_memberships() -> list[str]:
            return [it for room in rooms if (it := await bob.member(room, ann.user))["membership"] != "leave"]

        async def has_left() -> bool:
            return not await open_memberships()

        if not await eventually(has_left, 45, 0.5):
            return f"the other server still has {await open_memberships()}"


main(case)

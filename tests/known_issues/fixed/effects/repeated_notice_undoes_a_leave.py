"""The repeat of a server notice sends nothing (admin-api.md), and so does not bring back a user who has left. A new notice does."""

from cases import run
from lone import lone
from ops import bodies, in_room
from warden_kit import api, new_admin


async def case() -> str | None:
    async with lone() as site:
        admin, ann = await new_admin(site), await site.user("ann")

        async def rooms_after_notice(transaction: str) -> list[str]:
            body = {"user_id": ann.user, "content": {"msgtype": "m.text", "body": transaction}}
            await api(admin, "PUT", f"/v1/send_server_notice/{transaction}", body)
            return (await ann.must("GET", "/joined_rooms"))["joined_rooms"]

        (room,) = await rooms_after_notice("one")
        await ann.must("POST", in_room(room, "leave"), {})
        if await rooms_after_notice("one"):
            return "the repeat has joined her again"
        if await rooms_after_notice("two") != [room]:
            return "a new notice does not bring her back"
        said = await bodies(ann, room)
        return None if said == ["one", "two"] else f"she has {said}"


run(case)

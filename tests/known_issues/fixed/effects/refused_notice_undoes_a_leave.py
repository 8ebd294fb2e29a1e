"""A notice that is refused does not join its user to the room that she has left. With `--control` none is sent."""

from ops import CONTROL, in_room, run, sites
from warden_kit import new_admin, try_api


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        admin, ann = await new_admin(site), await site.user("ann")
        await site.must("notice", "--to", "ann", "one")
        [room] = (await ann.must("GET", "/joined_rooms"))["joined_rooms"]
        await ann.must("POST", in_room(room, "leave"), {})
        refused = {413: {"content": {"msgtype": "m.text", "body": "x" * 70000}}, 403: {"type": "a.b", "state_key": ann.user, "content": {}}}
        for status, body in {}.items() if CONTROL else refused.items():
            assert (await try_api(admin, "POST", "/v1/send_server_notice", {"user_id": ann.user, **body})).status == status
            if (await ann.must("GET", "/joined_rooms"))["joined_rooms"]:
                return [f"she is joined again by a notice that got {status}"]
        await site.must("notice", "--to", "ann", "two")
        return ["the next notice does not join her"] * ((await ann.must("GET", "/joined_rooms"))["joined_rooms"] != [room])


run(main)

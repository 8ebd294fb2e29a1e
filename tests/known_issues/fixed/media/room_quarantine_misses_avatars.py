"""A room's quarantine takes "the files that the room's unencrypted events name, whoever uploaded them" (docs/moderation.md).

Ann names one file as her avatar in the room, and one as a video's `thumbnail_file`, beside a `file`. The room's files are
quarantined. Each must get 404. With `--control` they are named as `url` and `thumbnail_url`.
"""

from admin_kit import NEAR, allow_uploads, api, download_status, new_admin, upload
from fed import CONTROL, in_room, main, network, put
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net:
        await allow_uploads(net)
        admin, ann = await new_admin(net), await net.user(NEAR, "ann")
        room = await ann.create_room()
        files = {name: await upload(ann, name.encode()) for name in ("avatar", "video", "thumbnail")}
        await put(ann, room, "m.room.member", {"membership": "join", "url" if CONTROL else "avatar_url": files["avatar"]}, ann.user)
        info = {"thumbnail_url": files["thumbnail"]} if CONTROL else {"thumbnail_file": {"url": files["thumbnail"]}}
        video = {"msgtype": "m.video", "body": "video", "file": {"url": files["video"]}, "info": info}
        await ann.must("PUT", in_room(room, "send/m.room.message/t"), video)
        await api(admin, "POST", f"/v1/room/{escape(room)}/media/quarantine", {})
        served = [name for name, address in files.items() if await download_status(ann, address) != 404]
        return f"after the room's quarantine these are served: {', '.join(served)}" if served else None


main(case)

"""Quarantining a room's files takes those that its unencrypted events name (docs/moderation.md).

Rex shows one upload as an `<img>` in a formatted message, and another as his avatar in that room. An admin
quarantines the room's files. The inline picture must get 404. The avatar is only reported, since a server may choose
to spare avatars. With `--control` he sends the picture as an `m.image`.
"""

from admin_kit import NEAR, allow_uploads, api, download_status, new_admin, upload
from fed import CONTROL, in_room, main, network, put
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net:
        await allow_uploads(net)
        admin, rex = await new_admin(net), await net.user(NEAR, "rex")
        room, picture, avatar = await rex.create_room(), await upload(rex, b"picture"), await upload(rex, b"avatar")
        inline = {"msgtype": "m.text", "format": "org.matrix.custom.html", "formatted_body": f'<img src="{picture}">'}
        content = {"msgtype": "m.image", "url": picture} if CONTROL else inline
        await rex.must("PUT", in_room(room, "send/m.room.message/1"), content | {"body": "look"})
        await put(rex, room, "m.room.member", {"membership": "join", "avatar_url": avatar}, rex.user)
        await api(admin, "POST", f"/v1/room/{escape(room)}/media/quarantine", {})
        status, of_avatar = await download_status(rex, picture), await download_status(rex, avatar)
        return None if status == 404 else f"the inline picture gets {status} (and the avatar {of_avatar})"


main(case)

"""Of members' avatars, a room's quarantine "takes only those that your own users have there and not in their profiles".

Ann joins a room with her profile's avatar, and leaves it. She later changes her profile, and keeps the old picture as her
avatar in another room. A quarantine of the first room must leave it. With `--control` she does not change her profile.
"""

from admin_kit import NEAR, allow_uploads, api, download_status, new_admin, upload
from fed import CONTROL, act, join, main, network, put
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net:
        await allow_uploads(net)
        admin, ann = await new_admin(net), await net.user(NEAR, "ann")
        old, new, profile = await upload(ann, b"old"), await upload(ann, b"new"), f"/profile/{escape(ann.user)}/avatar_url"
        await ann.must("PUT", profile, {"avatar_url": old})
        await join(ann, room := await admin.create_room(), NEAR)
        await act(ann, room, "leave")
        if not CONTROL:
            await ann.must("PUT", profile, {"avatar_url": new})
        await put(ann, await ann.create_room(), "m.room.member", {"membership": "join", "avatar_url": old}, ann.user)
        await api(admin, "POST", f"/v1/room/{escape(room)}/media/quarantine", {})
        status = await download_status(ann, old)
        return f"a bystander's former profile picture gets {status}" if status != 200 else None


main(case)

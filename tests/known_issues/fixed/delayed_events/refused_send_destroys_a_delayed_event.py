"""A delayed event that cannot be sent on request gets the error of a plain send, and stays scheduled (MSC4140).

Ann schedules a message for an hour later, and is suspended. She asks for it to be sent now, which must get 403
`M_USER_SUSPENDED`. The suspension is lifted and she asks again. The message must then be in the room.
With `--control` she does not ask while she is suspended.
"""

from admin_kit import NEAR, api, new_admin
from fed import CONTROL, history, in_room, main, network
from forkcheck.common import escape
from promises.client import request


async def case() -> str | None:
    async with network(NEAR) as net:
        admin, ann, wrong = await new_admin(net), await net.user(NEAR, "ann"), []
        room, content = await ann.create_room(), {"msgtype": "m.text", "body": "for later"}
        order = {"delay_ms": 3_600_000, "content": content}
        delayed = await ann.must("PUT", in_room(room, "delayed_event/m.room.message/1"), order)
        send_now = f"{ann.url}/_matrix/client/v1/delayed_events/{escape(delayed['delay_id'])}/send"
        await api(admin, "PUT", f"/v1/suspend/{escape(ann.user)}", {"suspend": True})
        if not CONTROL:
            reply = await request(ann.session, "POST", send_now, ann.token, {})
            if (reply.status, reply.body.get("errcode")) != (403, "M_USER_SUSPENDED"):
                wrong.append(f"while suspended she gets {reply}")
        await api(admin, "PUT", f"/v1/suspend/{escape(ann.user)}", {"suspend": False})
        reply = await request(ann.session, "POST", send_now, ann.token, {})
        if content not in [it["content"] for it in await history(ann, room)]:
            wrong.append(f"afterwards she gets {reply.status} and it is never sent")
        return "; ".join(wrong)


main(case)

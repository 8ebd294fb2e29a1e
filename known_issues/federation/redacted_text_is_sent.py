"""The content of a redacted event is never served.

While b.test is out of reach, ann posts a secret by mistake, 60 more messages follow, and she redacts the secret. Only then does b.test
come back. It must not be given the secret. Its user's poll is open meanwhile, and the link takes 0.1 s.
With `--control` the event is not owed but fetched: bob joins after the redaction and reads the history.
"""

import asyncio
import json

from fed import CONTROL, history, in_room, join, main, network, say
from forkcheck.common import escape
from promises.client import sync_path

SECRET = "my password is hunter2"


async def case():
    async with network("a.test", "b.test") as net:
        ann, bob = await net.user("a.test", "ann"), await net.user("b.test", "bob")
        room = await ann.create_room()
        if not CONTROL:
            await join(bob, room, "a.test")
        await net.quiet(0.5)
        net.cut("a.test", "b.test")
        await say(ann, room, "hello")
        await asyncio.sleep(0.5)
        secret = await say(ann, room, SECRET)
        for number in range(60):
            await say(ann, room, f"chat {number}")
        await ann.must("PUT", in_room(room, f"redact/{escape(secret)}/1"), {})
        last, token = await say(ann, room, "the end"), (await bob.sync())["next_batch"]
        await asyncio.sleep(1)
        net.calls.clear()
        net.before.append(lambda _: asyncio.sleep(0.1))
        net.heal()
        if CONTROL:
            await join(bob, room, "a.test")
            last = await say(ann, room, "welcome")
            assert secret in [it["event_id"] for it in await history(bob, room)]
        synced = ""
        async with asyncio.timeout(30):
            while last not in synced:
                answer = await bob.must("GET", sync_path(token, 2000))
                token, synced = answer["next_batch"], synced + json.dumps(answer)
        if any(SECRET.encode() in it.body + it.answer for it in net.calls if it.status == 200):
            return f"b.test was sent the text after its redaction was acknowledged; bob's sync showed it: {SECRET in synced}"


main(case)

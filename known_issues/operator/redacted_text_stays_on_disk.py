"""What was redacted is gone from the server's files.

Ann sends a message and redacts it. The server is restarted and stopped. With `--control` the message lacks the text.
"""

import secrets

from ops import CONTROL, in_room, run, say, sites


async def main():
    async with sites() as (site,):
        await site.launch("node-1")
        ann, secret = await site.user("ann"), secrets.token_urlsafe(12)
        room = await ann.create_room()
        event = await say(ann, room, "hello" if CONTROL else secret)
        await ann.must("PUT", in_room(room, f"redact/{event}/1"), {})
        await site.stop()
        site.start()
        await site.in_order()
        await site.stop()
        files = [it for it in site.data("node-1").rglob("*") if it.is_file() and secret.encode() in it.read_bytes()]
        return [f"the text is still in {it.relative_to(site.folder)}" for it in files]


run(main)

"""One request for a reset brings one mail (email.md). RFC 5321 has a client wait ten minutes for the answer to a mail's end.

The mail server takes the mail, and says so 17 s later. Halyard must not hang up before that, since it would then send it again.
With `--killed` the mail server is busy instead, until the node that took the request has been killed. With `--hung` its first
connection hangs before any mail is handed over. With `--clock` the store's clock is six minutes ahead. With `--control` all is well.
"""
# Also: --killed
# Also: --hung
# Also: --clock

import asyncio
import contextlib
import sys

from cases import CONTROL, run
from keeping_kit import clock
from ops import sites
from rigs.launch import next_address
from warden_kit import soon

KILLED, HUNG, CLOCK = (it in sys.argv and not CONTROL for it in ("--killed", "--hung", "--clock"))
SLOW = not (CONTROL or KILLED or HUNG or CLOCK)


async def case() -> str | None:
    was_waited_for: list[bool] = []
    is_busy, hangs, begun = KILLED, HUNG, 0

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        nonlocal begun, hangs
        writer.write(b"421 busy\r\n" if is_busy else b"220 mail.test\r\n")
        while line := await reader.readline():
            if line.startswith(b"MAIL") and hangs:
                hangs = False
                await reader.read()
                return
            if line.startswith(b"DATA"):
                begun += 1
                writer.write(b"354 go on\r\n")
                await reader.readuntil(b"\r\n.\r\n")
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(reader.read(), 17 * SLOW)
                was_waited_for.append(not reader.at_eof())
            writer.write(b"250 ok\r\n")

    host, port = next_address().split(":")
    await asyncio.start_server(serve, host, int(port))
    async with sites() as (site,):
        mail = f'[email]\nhost = "{host}"\nport = {port}\nsecurity = "none"\nfrom = "noreply@tern.test"\n'
        nodes = ["log-1", "store-1", "sync-1"] if CLOCK else ["node-1"]
        await site.launch(*nodes, edit=lambda plan: plan.replace("[clients]\n", '[clients]\npublic_url = "https://tern.test"\n') + mail)
        ann = await site.user("ann")
        await site.must("accounts", "add-email", "ann", "ann@mail.test")
        if CLOCK:
            await site.stop("store-1")
            with clock(360):
                site.start("store-1")
            await site.in_order()
        await ann.insist(
            "POST", "/account/password/email/requestToken", {"email": "ann@mail.test", "client_secret": "s", "send_attempt": 1}
        )
        if KILLED:
            site.kill("node-1")
            is_busy = False
            site.start()
            await site.in_order()
        if not await soon(lambda: was_waited_for, 90):
            return "no mail comes"
        if not was_waited_for[0]:
            return "Halyard gives up on a mail that the server has taken"
        return "the mail comes again" if await soon(lambda: begun > 1, 1 if HUNG or CLOCK else 20) else None


run(case)

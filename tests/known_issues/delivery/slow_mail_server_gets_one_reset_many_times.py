"""One request for a reset brings one mail (email.md). RFC 5321 has a client wait ten minutes for the answer to a mail's end.

The mail server takes each mail, and says so 20 s later. With `--control` it says so at once.
"""

import asyncio

from cases import CONTROL, run
from ops import sites
from rigs.launch import next_address
from warden_kit import soon


async def case() -> str | None:
    mails = []

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(b"220 mail.test\r\n")
        while line := await reader.readline():
            if line.startswith(b"DATA"):
                writer.write(b"354 go on\r\n")
                mails.append(await reader.readuntil(b"\r\n.\r\n"))
                await asyncio.sleep(0 if CONTROL else 20)
            writer.write(b"250 ok\r\n")

    host, port = next_address().split(":")
    await asyncio.start_server(serve, host, int(port))
    async with sites() as (site,):
        mail = f'[email]\nhost = "{host}"\nport = {port}\nsecurity = "none"\nfrom = "noreply@tern.test"\n'
        await site.launch("node-1", edit=lambda plan: plan.replace("[clients]\n", '[clients]\npublic_url = "https://tern.test"\n') + mail)
        ann = await site.user("ann")
        await site.must("accounts", "add-email", "ann", "ann@mail.test")
        await ann.must("POST", "/account/password/email/requestToken", {"email": "ann@mail.test", "client_secret": "s", "send_attempt": 1})
        if not await soon(lambda: mails, 60):
            raise RuntimeError("no mail came")
        return "one request has brought two mails" if await soon(lambda: len(mails) > 1, 40) else None


run(case)

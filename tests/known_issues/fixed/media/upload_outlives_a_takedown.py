"""A takedown holds once it has returned, and a deactivated account can do nothing (docs/moderation.md).

Eve sends only the head of an upload. An admin deactivates her and quarantines all her files. Only then does she send the
file. It must be refused, or not be served. An upload may be kept open like this for ten minutes.

--control sends the head after the takedown too.
"""

import asyncio
import re

from forkcheck.common import escape
from ops import CONTROL, run, sites
from promises.client import request
from warden_kit import api, new_admin


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", edit=lambda plan: plan + f'[media]\nfolder = "{site.folder / "media"}"\n')
        admin, eve = await new_admin(site), await site.user("eve")
        head = f"POST /_matrix/media/v3/upload HTTP/1.1\r\nHost: {site.name}\r\nAuthorization: Bearer {eve.token}\r\n"
        head = f"{head}Connection: close\r\nContent-Length: 4\r\n\r\n".encode()
        reader, writer = await asyncio.open_connection(*site.nodes["node-1"].client_listen.split(":"))
        writer.write(b"" if CONTROL else head)
        await asyncio.sleep(1)
        await api(admin, "POST", f"/v1/deactivate/{escape(eve.user)}", {"erase": True})
        await api(admin, "POST", f"/v1/user/{escape(eve.user)}/media/quarantine", {})
        await asyncio.sleep(3)
        writer.write((head if CONTROL else b"") + b"spam")
        try:
            answer = (await asyncio.wait_for(reader.read(), 20)).decode()
        except ConnectionError:
            return []
        print("the upload gets", answer.partition("\r\n")[0])
        if not (found := re.search(r'mxc://([^"]+)', answer)):
            return []
        got = await request(site.session, "GET", f"{admin.url}/_matrix/client/v1/media/download/{found[1]}", admin.token)
        return ["a file that was sent after the deactivation and the quarantine is stored and served"] * (got.status == 200)


run(main)

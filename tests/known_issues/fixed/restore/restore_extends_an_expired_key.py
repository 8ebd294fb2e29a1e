"""A replaced signing key keeps the expiry that was published for it.

A backup is taken, the key is changed, and the published keys are saved. The backup is then restored with the present key
file, and the saved answer is given to `adopt-keys`, as docs/federation.md#keys says. With `--control` the backup is taken after the change.
"""

import base64
import json
import os

from ops import CONTROL, run, sites
from promises.client import Json, request


async def main() -> list[str]:
    async with sites() as (site,):

        async def published() -> Json:
            return dict((await request(site.session, "GET", f"{site.urls[0]}/_matrix/key/v2/server")).body)

        await site.launch("node-1")
        [old] = (await published())["verify_keys"]
        await site.must("backup", site.folder / "before")
        await site.stop()
        (site.folder / "config" / "signing.key").write_bytes(base64.b64encode(os.urandom(32)))
        await site.launch()
        saved = await published()
        (site.folder / "keys.json").write_text(json.dumps(saved))
        await site.must("backup", site.folder / "after")
        await site.restore(site.folder / ("after" if CONTROL else "before"))
        await site.must("adopt-keys", site.folder / "keys.json")
        first, now = (it["old_verify_keys"][old]["expired_ts"] for it in (saved, await published()))
        return [f"the replaced key now vouches for {now - first} ms more, up to the restore"] if now > first else []


run(main)

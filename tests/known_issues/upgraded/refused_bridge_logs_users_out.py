"""A `bridges add` that is refused logs nobody out: only users whom a registration loses must log in again (credentials.md).

1. On LAST_RELEASE Ann logs in herself, and two bridges are added. The namespace of `relay` holds her. The upgrade is finalized.
2. The operator edits relay's namespace, and by mistake gives it the other bridge's as_token. `bridges add` refuses the file.
3. The registration is as it was, so Ann's token must work.

With --control the refused file keeps the namespace.
"""

# Begins on 0.4.0 too.

import json
import os

from ops import CONTROL, run, sites
from restoring import new_bridge


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        ann = await site.user("ann")
        await new_bridge(site, "@a.*")
        file, other = site.folder / "relay.yaml", site.folder / "other.yaml"
        names = {"id": "other", "as_token": "other-as", "hs_token": "hs", "sender_localpart": "other"}
        other.write_text(json.dumps(names | {"url": None, "namespaces": {}}))
        await site.must("bridges", "add", other)
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await site.must("finalize")
        file.write_text(file.read_text().replace("relay-as", "other-as").replace("@a.*", "@a.*" if CONTROL else "@az.*"))
        code, said = await site.admin("bridges", "add", file)
        assert code, said
        reply = await ann.call("GET", "/account/whoami")
        return [f"after {said!r} her token gets {reply}"] * (reply.status != 200)


run(main)

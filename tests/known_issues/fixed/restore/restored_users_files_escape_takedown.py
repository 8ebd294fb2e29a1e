"""Quarantining a user's files takes all of them down, also when it is repeated after a restore, as the runbook asks.

1. A backup is made. Mal uploads a file, and `files quarantine --user mal` takes it down.
2. The backup is restored, which leaves files alone and undoes the takedown. The operator repeats the command.
3. It must fail, or the file must get 404.

With --control Mal uploads before the backup.
"""

from ops import CONTROL, run, sites
from promises.client import request


async def main() -> list[str]:
    async with sites() as (site,):
        site.settings = f'[media]\nfolder = "{site.folder / "media"}"\n'
        await site.launch("node-1")
        ann, mal, backup = await site.user("ann"), await site.user("mal"), site.folder / "backup"
        if not CONTROL:
            await site.must("backup", backup)
        upload = await request(site.session, "POST", f"{mal.url}/_matrix/media/v3/upload", mal.token, "unwanted")
        url = f"{ann.url}/_matrix/client/v1/media/download/{upload.body['content_uri'].removeprefix('mxc://')}"
        if CONTROL:
            await site.must("backup", backup)
        await site.must("files", "quarantine", "--user", "mal")
        assert (await request(site.session, "GET", url, ann.token)).status == 404
        await site.restore(backup)
        code, said = await site.admin("files", "quarantine", "--user", "mal")
        got = await request(site.session, "GET", url, ann.token)
        return [f"the command says {said.strip()!r}, and the file gets {got}"] if code == 0 and got.status == 200 else []


run(main)

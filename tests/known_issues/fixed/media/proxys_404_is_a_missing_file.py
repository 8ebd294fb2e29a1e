"""While the file store fails, a download gets 503, and a file is not reported as deleted.

The bucket is behind a proxy that answers a plain 404 while its backend is down, as Traefik does. Meanwhile Ann
downloads her file, and the operator deletes it. With --control the proxy answers 502.
"""

from typing import Any

from mock_bucket import mock_bucket
from ops import CONTROL, run, sites
from promises.client import request


async def main() -> list[str]:
    async with sites() as (site,), mock_bucket() as bucket:
        site.settings = bucket.settings("media", site.folder)
        await site.launch("node-1")
        ann = await site.user("ann")
        address = (await request(site.session, "POST", f"{ann.url}/_matrix/media/v3/upload", ann.token, "kept")).body["content_uri"]
        url = f"{ann.url}/_matrix/client/v1/media/download/{address.removeprefix('mxc://')}"
        assert (await request(site.session, "GET", url, ann.token)).status == 200

        async def proxy(_: Any) -> int:
            return 502 if CONTROL else 404

        bucket.before = proxy
        got = await request(site.session, "GET", url, ann.token)
        code, said = await site.admin("files", "delete", address, "--for-good")
        faults = [f"the download gets {got}"] * (got.status < 500)
        return faults + [f"{said.strip()!r}, but the bucket still holds it"] * (code == 0 and bool(bucket.objects))


run(main)

"""An S3 bucket in memory, on loopback, that takes any key and can be made to fail."""

import re
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from aiohttp import web
from rigs.launch import next_address

PAGE = 7
HEADERS = {"ETag": '"1"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}


class Bucket:
    def __init__(self) -> None:
        self.address, self.objects = next_address(), {}
        self.before = self.after = None
        """Each may wait, or return a status to answer with."""

    def settings(self, section: str, folder: Path) -> str:
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "s3.key").write_text("made-up\n")
        text = f'[{section}.s3]\nbucket = "bucket"\nregion = "us-east-1"\nendpoint = "http://{self.address}"\n'
        return text + f'access_key_id = "made-up"\nsecret_key_file = "{folder / "s3.key"}"\n'

    async def take(self, call: web.Request) -> web.Response:
        try:
            body = await call.read()
        except ConnectionError:
            return web.Response(status=400)
        if self.before and (status := await self.before(call)):
            return web.Response(status=status)
        answer = self.answer(call, call.path.removeprefix("/bucket").lstrip("/"), body)
        if self.after and (status := await self.after(call)):
            return web.Response(status=status)
        return answer

    def answer(self, call: web.Request, key: str, body: bytes) -> web.Response:
        if call.method == "PUT":
            self.objects[key] = body
            return web.Response(headers=HEADERS)
        if call.method in ("POST", "DELETE"):
            keys = re.findall("<Key>(.*?)</Key>", body.decode()) or [key]
            for it in keys:
                self.objects.pop(it, None)
            return web.Response(text=f"<DeleteResult>{''.join(f'<Deleted><Key>{it}</Key></Deleted>' for it in keys)}</DeleteResult>")
        if "list-type" in call.query:
            return web.Response(text=f"<ListBucketResult>{self.listing(call.query)}</ListBucketResult>")
        if (found := self.objects.get(key)) is None:
            return web.Response(status=404, text="<Error><Code>NoSuchKey</Code></Error>")
        if "Range" not in call.headers:
            return web.Response(body=found, headers=HEADERS)
        start, part = call.http_range.start, found[call.http_range]
        span = {"Content-Range": f"bytes {start}-{start + len(part) - 1}/{len(found)}"}
        return web.Response(status=206 if part else 416, body=part, headers=HEADERS | span)

    def listing(self, query: str) -> str:
        prefix = query.get("prefix", "")
        names = {it for it in self.objects if it.startswith(prefix)}
        if "delimiter" in query:
            names = {prefix + "".join(it[len(prefix) :].partition("/")[:2]) for it in names}
        names = sorted(it for it in names if it > query.get("continuation-token", ""))
        page = names[:PAGE]
        rest = "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
        text = "".join(f"<Contents><Key>{it}</Key><Size>{len(self.objects[it])}</Size>{rest}" for it in page if it[-1] != "/")
        text += "".join(f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>" for it in page if it[-1] == "/")
        return text + (f"<NextContinuationToken>{page[-1]}</NextContinuationToken>" if names[PAGE:] else "")


@asynccontextmanager
async def mock_bucket() -> AsyncIterator[Bucket]:
    bucket, app = Bucket(), web.Application(client_max_size=64 << 20)
    app.router.add_route("*", "/{rest:.*}", bucket.take)
    runner = web.AppRunner(app, shutdown_timeout=0.1, access_log=None)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", int(bucket.address.split(":")[1])).start()
    try:
        yield bucket
    finally:
        await runner.cleanup()

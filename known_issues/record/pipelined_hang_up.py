"""A write whose client has closed its connection must not land over that user's later, acknowledged write.

A client sends two writes of account data on one connection to a paused worker, gets no answer and closes it. It writes the first key
again through another worker, which is acknowledged. Then the worker resumes. With `--control` only the first request is sent.
"""

import asyncio
import json

from common import CONTROL, send_only, verdict
from forkcheck.common import escape
from promises.client import API, Device, open_session
from promises.cluster import running


async def main():
    async with open_session() as session, running() as cluster:
        first, second = cluster.with_role("sync")
        ann = await Device.register(session, first.url, "ann")
        path = f"/user/{escape(ann.user)}/account_data/org.example"
        await ann.must("PUT", path, {"value": "first"})
        first.pause()
        connection = await send_only(ann, "PUT", path, {"value": "given up"})
        if not CONTROL:
            body = json.dumps({"padding": "x" * 20_000})
            head = f"PUT {API}{path}.other HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {ann.token}\r\nContent-Length: {len(body)}\r\n\r\n"
            connection.write((head + body).encode())
        await asyncio.sleep(0.2)
        connection.close()
        await connection.wait_closed()
        await asyncio.sleep(0.2)
        await ann.at(second.url).must("PUT", path, {"value": "acknowledged"})
        first.resume()
        await asyncio.sleep(2)
        held = await ann.at(second.url).must("GET", path)
        return held["value"] != "acknowledged", f"the value is {held}"


verdict(main)

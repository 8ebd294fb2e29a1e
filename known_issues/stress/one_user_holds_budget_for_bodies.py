"""One user cannot keep others from sending a large request.

Ann sends all but the last byte of 160 bodies of 4 MB. Then Bob stores 1 MB of account data. With `--control` she sends 10.
"""

import asyncio
from contextlib import suppress

from common import CONTROL, run, running
from promises.client import API, Device, open_session

SIZE = 4_000_000


async def case():
    async with running(single=True) as cluster, open_session() as session:
        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]
        host, port = ann.url.removeprefix("http://").split(":")
        head = f"PUT {API}/user/{ann.user}/account_data/pad HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {ann.token}\r\n"
        held, direct = [], {f"@user{number}:{cluster.name}": [f"!room{number}:{cluster.name}"] for number in range(20_000)}
        for _ in range(1 if CONTROL else 16):
            for _ in range(10):
                held.append((await asyncio.open_connection(host, int(port)))[1])
                held[-1].write(f"{head}Content-Length: {SIZE}\r\n\r\n".encode() + b" " * (SIZE - 1))
                with suppress(OSError, TimeoutError):
                    await asyncio.wait_for(held[-1].drain(), 0.2)
        reply = await bob.call("PUT", f"/user/{bob.user}/account_data/m.direct", direct)
        if reply.status not in (200, 429):
            raise RuntimeError(reply)
        return f"Bob gets {reply}" if reply.status == 429 else None


run(case)

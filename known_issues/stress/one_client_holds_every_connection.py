"""One client cannot take every connection.

The server may open 1,000 files, and so takes 500 connections. A client without an account opens 600 and sends nothing.
With `--control` it opens 100.
"""

import asyncio
import resource

from common import CONTROL, run, running
from promises.client import API, open_session, request


async def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (1000, 1000))
    async with running(single=True) as cluster, open_session() as session:
        host, port = cluster.urls[0].removeprefix("http://").split(":")
        held = [await asyncio.open_connection(host, int(port), local_addr=("127.0.0.2", 0)) for _ in range(100 if CONTROL else 600)]
        reply = await request(session, "GET", cluster.urls[0] + API + "/login")
        return None if reply.status == 200 else f"beside {len(held)} idle connections, another address gets {reply}"


run(case)

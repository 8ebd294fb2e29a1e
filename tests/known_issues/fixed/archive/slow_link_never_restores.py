"""A restore from a bucket goes on when it is run again, and a slow archive catches up.

1. Four partitions have bases of about 90 MB each. The archive is set up in a bucket, over a fast link.
2. The disk is lost. The new machine's link to the bucket carries 2 MB/s (16 Mbit/s), shared evenly between connections.
3. `restore --archive` must succeed within three runs. The data takes that link three minutes.

With --upload the link carries 0.6 MB/s (5 Mbit/s) from the start, and one such partition must be archived within 200 s.
With --control the link is three times as fast.
"""

# Also: --upload

import asyncio
import base64
import os
import sys
import time
from contextlib import suppress

from forkcheck.common import escape
from keeping_kit import restore_archive
from mock_bucket import mock_bucket
from ops import CONTROL, patiently, run, sites
from rigs.launch import next_address

UPLOAD = "--upload" in sys.argv


class Link:
    def __init__(self, target: str) -> None:
        self.port, self.rate, self.free_at, self.carried = int(target.split(":")[1]), 1e12, 0.0, 0

    async def pump(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with suppress(ConnectionError):
            while piece := await source.read(16384):
                self.free_at = max(self.free_at, time.monotonic() - 0.05) + len(piece) / self.rate
                await asyncio.sleep(self.free_at - time.monotonic())
                self.carried += len(piece)
                sink.write(piece)
                await sink.drain()
        sink.close()

    async def connect(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(asyncio.CancelledError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.port)
            await asyncio.gather(self.pump(reader, far_writer), self.pump(far_reader, writer))


async def main() -> list[str]:
    async with mock_bucket() as bucket, sites() as (site,):
        link, bucket.address = Link(bucket.address), next_address()
        await asyncio.start_server(link.connect, "127.0.0.1", int(bucket.address.split(":")[1]))
        site.partitions = 1 if UPLOAD else 4
        await site.launch("node-1")
        for number in range(16 * site.partitions):
            user = await site.user(f"user{number}")
            for piece in range(3):
                content = {"pad": base64.b64encode(os.urandom(700_000)).decode()}
                await patiently(user, "PUT", f"/user/{escape(user.user)}/account_data/filler{piece}", content)
        await site.stop()
        site.settings += bucket.settings("archive", site.folder)
        rate = (0.6e6 if UPLOAD else 2e6) * (3 if CONTROL else 1)
        link.rate = rate if UPLOAD else link.rate
        site.plan()
        site.hand_out()
        site.start()
        code, said = await site.admin("status", "--wait", 200)
        if not UPLOAD:
            assert code == 0, said
            link.rate, link.carried = rate, 0
            code, said = await restore_archive(site)
            for _ in range(2):
                if code != 0:
                    print(f"after {link.carried / 1e6:.0f} MB: {said.strip()}")
                    code, said = await site.admin("restore", "--archive", on="node-1")
        if code == 0:
            print("HOLDS")
            return []
        sizes = f"the link has carried {link.carried / 1e6:.0f} MB, and the bucket holds {sum(map(len, bucket.objects.values())) / 1e6:.0f}"
        print(f"BUG: {sizes}: {said.split('Not in order:')[-1].strip()}")
        return ["a slow link makes no progress"]


run(main)

"""Whoever can only read the archive learns no message from it.

With `--control` nothing is said.
"""

from keeping_kit import with_archive
from ops import CONTROL, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        folder, secret = with_archive(site), "Xq7Lm2Vw9Rt4Zk8B"
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        if not CONTROL:
            await say(ann, room, secret)

        async def is_readable() -> bool:
            return any(secret.encode() in file.read_bytes() for file in folder.rglob("*") if "#" not in file.name and file.is_file())

        return ["the message is in the archive as it was typed"] * await eventually(is_readable, 15, 0.5)


run(main)

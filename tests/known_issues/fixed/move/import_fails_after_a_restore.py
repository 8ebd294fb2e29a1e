"""An import is safe to run again, also after a restore to before it, and then gives working tokens.

1. A backup is taken. A bot is imported, with a token and no password.
2. The backup is restored, names are reopened, and the import is run again.

With --control there is no archive.
"""

import asyncio

from door_kit import status_of
from keeping_kit import with_archive
from ops import CONTROL, run, sites

LIST = b"name\nbot\n"


async def main() -> list[str]:
    async with sites() as (site,):
        if not CONTROL:
            with_archive(site)
        await site.launch("node-1")
        await site.must("backup", site.folder / "backup")
        await site.must("accounts", "import", "-", stdin=LIST)
        await asyncio.sleep(8)
        await site.restore(site.folder / "backup")
        await site.admin("reopen-names")
        code, output = await site.admin("accounts", "import", "-", stdin=LIST)
        if code:
            return [f"the bot has neither a password nor a device, and the import says: {output.strip()}"]
        token = next(line for line in output.splitlines() if line.startswith("@bot")).split()[2]
        return ["its token does not work"] * (await status_of(site, token) != 200)


run(main)

"""`accounts list` names each account once, also if a partition is split while its reader, such as `less`, pauses.

1. One partition has 4,000 accounts. The list is begun, and its reader stops until a split has ended.
2. The rest is read. No account may come twice.

With --control nothing is split.
"""

import asyncio
import subprocess

from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch("node-1")
        await site.must("accounts", "import", "-", stdin="".join(f"@p{n}:tern.test\n" for n in range(4000)).encode())
        command = [site.program, "admin", "--config", site.config("node-1"), "accounts", "list"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as lister:
            await asyncio.sleep(2)
            if not CONTROL:
                await site.must("split", "partition-0")
            await site.in_order()
            names = [line.split()[0] for line in lister.stdout]
        assert lister.returncode == 0
        return [f"4000 accounts are listed in {len(names)} lines, {len(set(names))} of them different"] * (len(names) != 4000)


run(main)

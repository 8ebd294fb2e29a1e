"""A takedown of one of our own files that does not exist is an error.

With `--control` the address is malformed.
"""

from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        code, said = await site.admin("files", "quarantine", "nonsense" if CONTROL else f"mxc://{site.name}/mistyped")
        return [f"it succeeds: {said}"] * (code == 0)


run(main)

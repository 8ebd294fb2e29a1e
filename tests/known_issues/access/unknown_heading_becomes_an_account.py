"""The heading of a list of names does not become an account.

With `--control` the heading is one that Halyard knows.
"""

from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        heading, file = "username" if CONTROL else "colleagues", site.folder / "people.txt"
        file.write_text(f"{heading}\nann\nbob\n")
        print(await site.admin("accounts", "import", file))
        return [f"there is an account named {heading}"] * (f"@{heading}:" in await site.must("accounts", "list"))


run(main)

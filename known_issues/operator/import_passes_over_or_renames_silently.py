"""An import makes each listed account under its id, or names the line and exits with 1.

The table is what docs/from-synapse.md's query and `sed` give for `@Ann:…`, which old Synapses allowed.
A list of names has `___`. With `--control` the names are plain.
"""

from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        faults = []
        for name, text in (("Ann", "name,password_hash\n{},\n"), ("___", "cat\n{}\n")):
            listed = f"plain{len(text)}" if CONTROL else name
            code, output = await site.admin("accounts", "import", "-", stdin=text.format(listed).encode())
            if code == 0 and f"@{listed}:{site.name}" not in output:
                faults.append(f"the exit is 0, and there is no @{listed}:{site.name}")
        return faults


run(main)

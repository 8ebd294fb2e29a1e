"""While registration is closed, a provider whose plan has no `creates_accounts` lets no newcomer in (docs/sign-on.md).

The last release plans and runs such a cluster. It is upgraded and finalized as docs/upgrades.md says. A stranger then logs in at
the provider, and must get no account. With --control the new release plans again. LAST_RELEASE names the last release.
With --meant the plan says `creates_accounts = true` and is applied again, so the stranger must get one.
"""

# Also: --meant

import os
import subprocess
import sys

from ops import CONTROL, run, sites
from sign_on_kit import SECRET, Browser, start_provider

MEANT = "--meant" in sys.argv


async def main() -> list[str]:
    issuer, runner = await start_provider()
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        site.add("node-1")
        site.plan()
        (site.folder / "secret").write_text(SECRET)
        plan = site.folder / "plan.toml"
        text = plan.read_text().replace("open_registration = true\n", 'public_url = "https://tern.test"\n')
        text += f'[[sign_on.providers]]\nid = "oidc"\nname = "ID"\nissuer = "{issuer}"\nclient_id = "halyard"\noffline_access = false\n'
        plan.write_text(text + f'client_secret_file = "{site.folder / "secret"}"\n' + "creates_accounts = true\n" * MEANT)
        for program, plans in ((site.program, True), (new, CONTROL or MEANT)):
            await site.stop()
            site.program = program
            if plans:
                subprocess.run([program, "cluster", "plan", plan, "--out", site.folder / "config"], check=True, stdout=subprocess.DEVNULL)
                site.hand_out()
            site.start()
            await site.in_order()
        await site.must("finalize")
        await site.in_order()
        browser = Browser(site, site.urls[0])
        await browser.by_provider(sub="1", preferred_username="stranger", name="Stranger")
        print(browser.status, browser.words, [it for it in site.config("node-1").read_text().splitlines() if "creates" in it])
        await runner.cleanup()
        is_in = "@stranger:" in await site.must("accounts", "list")
        return [f"a stranger gets {'an' if is_in else 'no'} account while registration is closed"] * (is_in != MEANT)


run(main)

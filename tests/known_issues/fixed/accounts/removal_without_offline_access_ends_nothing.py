"""Nobody gets a session that a removal at the provider cannot end, unless the operator has chosen that (docs/sign-on.md).

A plan that does not set `offline_access` must be refused. With `true`, and a provider that grants no such scope, the login must fail.
With --control the provider grants it, and her removal there must end her session.
"""

import subprocess

from ops import CONTROL, run
from sign_on_kit import Browser, RefreshTokens, cluster, is_signed_out


async def main() -> list[str]:
    tokens = RefreshTokens()
    async with cluster(tokens if CONTROL else None, needs_offline=True) as (site, url):
        (plan := site.folder / "unsaid.toml").write_text((site.folder / "plan.toml").read_text().replace("offline_access = true", ""))
        planned = subprocess.run([site.program, "cluster", "plan", plan, "--out", site.folder / "unsaid"], capture_output=True, check=False)
        if planned.returncode == 0 or b"offline_access" not in planned.stderr:
            return ["a plan without `offline_access` is taken"]
        await (browser := Browser(site, url)).by_provider(sub="ann", preferred_username="ann", name="ann")
        if "Allow access?" not in browser.text:
            return [f"the login ends with: {browser.words}"] * CONTROL
        ann = await browser.log_in()
        tokens.scopes.clear()
        return ["her session goes on"] * (not await is_signed_out(ann, 20))


run(main)

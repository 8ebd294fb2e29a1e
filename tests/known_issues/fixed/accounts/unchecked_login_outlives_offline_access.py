"""Once `offline_access` is turned on, a login that cannot be checked ends, and one that can goes on.

With `--control` it is on from the start, and the provider removes her.
"""

from ops import CONTROL, run
from sign_on_kit import RefreshTokens, cluster, is_signed_out, log_in_by_provider


async def main() -> list[str]:
    async with cluster(tokens := RefreshTokens(), "node-1", needs_offline=CONTROL) as (site, url):
        ann = await log_in_by_provider(site, url, "ann")
        await site.stop()
        tokens.scopes.clear()
        site.change_plan(lambda plan: plan.replace("offline_access = false", "offline_access = true"))
        site.start()
        await site.in_order()
        await site.listening()
        if not await is_signed_out(ann, 70):
            return ["her session goes on, and nothing can check it"]
        again = await log_in_by_provider(site, url, "ann")
        assert await tokens.is_next_good() or CONTROL
        return ["her new login has ended"] * ((await again.call("GET", "/account/whoami")).status != 200)


run(main)

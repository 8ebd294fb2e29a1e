"""A removal at the provider ends that person's sessions, also if it grants no `offline_access`. With --control it does grant that."""

from ops import CONTROL, run
from sign_on_kit import RefreshTokens, cluster, is_signed_out, log_in_by_provider


async def main() -> list[str]:
    tokens = RefreshTokens()
    tokens.is_offered = CONTROL
    async with cluster(tokens) as (site, url):
        ann = await log_in_by_provider(site, url, "ann")
        tokens.scopes.clear()
        return ["her session goes on"] * (not await is_signed_out(ann, 20))


run(main)

"""Only a removal at the provider ends an account's sessions (docs/sign-on.md).

The provider keeps one refresh token for each person, so a login withdraws the last. Ann logs in on her phone, and its answer names
`offline_access`. On her laptop it gives a good token, and does not name that scope. Both must stay signed in.
With --control it names the scope both times.
"""

from ops import CONTROL, run
from sign_on_kit import RefreshTokens, cluster, is_signed_out, log_in_by_provider


async def main() -> list[str]:
    async with cluster(tokens := RefreshTokens()) as (site, url):
        await log_in_by_provider(site, url, "ann")
        await tokens.is_next_good()
        tokens.scopes.clear()
        if not CONTROL:
            tokens.next_scope = "openid profile"
        laptop = await log_in_by_provider(site, url, "ann")
        return ["her new login is ended by the token that it replaced"] * await is_signed_out(laptop, 20)


run(main)

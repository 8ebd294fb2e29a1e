"""A refresh token that may end with a browser's session replaces none that surely lasts (docs/sign-on.md).

Ann logs in on her phone, with `offline_access`. On a laptop she declines that, as the provider says in `scope`. Her session at the
provider ends there, and so does the laptop's token. Her phone must stay signed in. With --control she declines nothing.
"""

from ops import CONTROL, run
from sign_on_kit import RefreshTokens, cluster, log_in_by_provider


async def main() -> list[str]:
    async with cluster(tokens := RefreshTokens()) as (site, url):
        phone = await log_in_by_provider(site, url, "ann")
        if not CONTROL:
            tokens.next_scope = "openid profile"
        await log_in_by_provider(site, url, "ann")
        tokens.scopes = {token: scope for token, scope in tokens.scopes.items() if "offline_access" in scope}
        if not (await tokens.is_next_good() and await tokens.is_next_good()):
            return ["the laptop's token decides whether Ann stays signed in"]
        await phone.must("GET", "/account/whoami")
        return []


run(main)

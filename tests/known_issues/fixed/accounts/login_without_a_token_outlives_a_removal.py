"""A provider's `invalid_grant` ends the sessions of an account that it has removed (docs/sign-on.md).

Ann logs in on her phone with `offline_access`. A login on her laptop brings no refresh token, as when she declines the scope, or the
provider gives one only at the first consent. That login must fail. She is then removed, and the provider refuses the phone's token.
The fault is that her phone stays signed in. With --control the second login brings a token too.
"""

from ops import CONTROL, run
from sign_on_kit import Browser, RefreshTokens, cluster, is_signed_out, log_in_by_provider


async def main() -> list[str]:
    async with cluster(tokens := RefreshTokens()) as (site, url):
        phone = await log_in_by_provider(site, url, "ann")
        give = tokens.give
        if not CONTROL:
            tokens.give = lambda scope: give(scope) if "offline_access" in scope else {"access_token": "a", "token_type": "Bearer"}
            tokens.next_scope = "openid profile"
        await (laptop := Browser(site, url)).by_provider(sub="ann", preferred_username="ann", name="ann")
        if ("Allow access?" in laptop.text) != CONTROL:
            return [f"the laptop's login ends with: {laptop.words}"]
        assert await tokens.is_next_good()
        tokens.scopes.clear()
        assert not await tokens.is_next_good()
        return ["the provider has answered invalid_grant, and her phone stays signed in"] * (not await is_signed_out(phone, 70))


run(main)

"""A short outage at a provider ends no session (sign-on.md).

Dex answers 500 `invalid_request` while a directory behind it is down, as it does for someone whom that directory has lost.
Ann's renewals meet such an outage, and Bob's do not: he is in another directory, or hers comes and goes.
She must stay signed in through four refusals. With --control the provider answers her with 503.
"""

from aiohttp import web
from ops import CONTROL, run
from promises.client import eventually
from sign_on_kit import RefreshTokens, cluster, log_in_by_provider


class Flapping(RefreshTokens):
    failing: frozenset[str] = frozenset()
    refusals = 0

    async def renew(self, token: str) -> web.Response:
        if token in self.failing:
            self.refusals += bool(self.verdicts)
            return web.json_response({"error": "invalid_request"}, status=503 if CONTROL else 500)
        return await super().renew(token)

    def fail_for_those_present(self) -> None:
        self.failing = frozenset(self.scopes)
        self.verdicts.clear()


async def main() -> list[str]:
    async with cluster(tokens := Flapping(), nodes="node-1") as (site, url):
        ann = await log_in_by_provider(site, url, "ann")
        tokens.fail_for_those_present()
        await log_in_by_provider(site, url, "bob")

        async def is_out() -> bool:
            return (await ann.call("GET", "/account/whoami")).status == 401

        async def has_ended() -> bool:
            return tokens.refusals >= 4 or await is_out()

        assert await eventually(has_ended, 300, 0.5)
        return ["the provider's fault passes for Ann's removal"] * await is_out()


run(main)

"""An outage at a provider should end no session.

Dex answers 500 `invalid_request` while a directory behind it is down, as it does for someone whom that directory has lost.
Ann's renewals meet such an outage, and Bob's do not: he is in another directory, or hers comes and goes.
The fault is that she is signed out. With --control the provider answers her with 503.
"""

from aiohttp import web
from ops import CONTROL, run
from sign_on_kit import RefreshTokens, cluster, is_signed_out, log_in_by_provider


class Flapping(RefreshTokens):
    failing: frozenset[str] = frozenset()

    async def renew(self, token: str) -> web.Response:
        if token in self.failing:
            return web.json_response({"error": "invalid_request"}, status=503 if CONTROL else 500)
        return await super().renew(token)

    def fail_for_those_present(self) -> None:
        self.failing = frozenset(self.scopes)


async def main() -> list[str]:
    async with cluster(tokens := Flapping(), nodes="node-1") as (site, url):
        ann = await log_in_by_provider(site, url, "ann")
        tokens.fail_for_those_present()
        await log_in_by_provider(site, url, "bob")
        return ["the provider's fault passes for Ann's removal"] * await is_signed_out(ann, 130)


run(main)

"""People log in through an OpenID Connect provider (docs/sign-on.md). A claim that Halyard never uses must not prevent that.

The provider's ID token is valid, but spells one such claim as some providers do: `email_verified` as a text, `updated_at` as a
date, or `address` as a text. Each login must reach the page that asks for access. With `--control` they have the standard's types.
"""

from fed import main
from ops import CONTROL
from sign_on_kit import Browser, cluster

ODD = {"email_verified": "true", "updated_at": "2026-01-01T00:00:00.000Z", "address": "1 Main Street"}
USUAL = {"email_verified": True, "updated_at": 1767225600, "address": {"formatted": "1 Main Street"}}


async def case() -> str | None:
    async with cluster() as (site, url):
        failed = []
        for name, value in (USUAL if CONTROL else ODD).items():
            browser = Browser(site, url)
            await browser.by_provider(sub="1", preferred_username="ann", **{name: value})
            if "Allow access" not in browser.words:
                failed.append(f"{name} ({browser.status})")
        return f"a login fails for an unused claim: {', '.join(failed)}" if failed else None


main(case)

"""After `oauth = false` no client is offered the OAuth API, and a session that it gave goes on (sign-on.md)."""

from cases import healthy, run
from lone import ask, lone
from sign_on_kit import PAGES, authorize, exchange


async def case() -> str | None:
    async with lone('public_url = "https://tern.test"\n') as site:
        ann, url = await site.user("ann"), site.urls[0]
        form = await authorize(site, url, "ann", "PHONE")
        tokens = await exchange(site, url, form)
        await site.stop("node-1")
        site.change_plan(lambda plan: plan + "[sign_on]\noauth = false\n")
        site.start()
        await site.in_order()
        await healthy(site.session, url)
        if (status := (await ask(ann, "GET", "client/v1/auth_metadata")).status) != 404:
            return f"the API's metadata gets {status}"
        form = {"grant_type": "refresh_token", "client_id": form["client_id"], "refresh_token": tokens["refresh_token"]}
        async with site.session.post(url + PAGES + "token", data=form) as reply:
            return None if reply.status == 200 else f"the refresh gets {reply.status}"


run(case)

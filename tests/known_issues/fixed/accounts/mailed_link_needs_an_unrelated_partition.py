"""A partition without a majority holds up only those who need it.

Half of the partitions are down. For an address on another, an app asks for twelve resets, and each time whether its link is confirmed.
It must be told that it has not. With `--control` no store is down.
"""

import asyncio

from cases import CONTROL, run
from ops import sites
from outage import Stage
from promises.client import Reply, request
from promises.cluster import PARTITIONS
from rigs.launch import next_address


async def case() -> str | None:
    host, port = next_address().split(":")
    mail = f'[email]\nhost = "{host}"\nport = {port}\nsecurity = "none"\nfrom = "noreply@tern.test"\n'
    async with sites() as (site,):
        site.partitions, names = PARTITIONS, ["log-1", *(f"store-{n + 1}" for n in range(6)), "sync-1"]
        await site.launch(*names, edit=lambda plan: plan.replace("[clients]\n", '[clients]\npublic_url = "https://tern.test"\n') + mail)
        stage = await Stage().divide(site, site.session, "@servers:halyard.invalid")
        ann = await stage.user()
        await stage.strike(0 if CONTROL else 3)

        async def ask(address: str, secret: str) -> Reply:
            body = {"email": address, "client_secret": secret, "send_attempt": 1}
            return await ann.call("POST", "/account/password/email/requestToken", body)

        async def is_healthy(address: str) -> str:
            return address if (await ask(address, "probe")).status == 200 else ""

        async def poll(address: str, secret: str) -> int:
            creds = {"sid": (await ask(address, secret)).ok("a request")["sid"], "client_secret": secret}
            body = {"new_password": "her new password", "auth": {"type": "m.login.email.identity", "threepid_creds": creds}}
            return (await request(ann.session, "POST", f"{ann.url}/_matrix/client/v3/account/password", None, body)).status

        address = max(await asyncio.gather(*(is_healthy(f"ann{n}@mail.test") for n in range(24))))
        statuses = await asyncio.gather(*(poll(address, f"secret{n}") for n in range(12)))
        return None if set(statuses) == {401} else f"the app gets {statuses}"


run(case)

"""A confirmation goes through although the client refreshes its access token meanwhile.

Ann asks to delete a device, and is asked for her password. Her client refreshes its token, and repeats the request with the password and
the session. With --control it does not refresh.
"""

from dataclasses import replace

from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        old = await site.user("ann")
        tokens = await old.must("POST", "/login", old.password_auth() | {"refresh_token": True})
        asked = await replace(old, token=tokens["access_token"]).call("DELETE", f"/devices/{old.id}", {})
        if not CONTROL:
            tokens = await old.must("POST", "/refresh", {"refresh_token": tokens["refresh_token"]})
        auth = old.password_auth() | {"session": asked.body["session"]}
        reply = await replace(old, token=tokens["access_token"]).call("DELETE", f"/devices/{old.id}", {"auth": auth})
        return [f"it gets {reply}"] * (reply.status != 200)


run(main)

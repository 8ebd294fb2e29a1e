"""A write that its client gave up on never lands over that user's later, acknowledged one, and registration stays closed.

An admin sends `POST /v1/registration_tokens/new` to a worker that hangs, gives up after 3 s, and repeats it at another worker.
The token's one use is spent, and the admin deletes it. Then the first worker goes on. The token must admit nobody.

--control pauses the worker too, but sends it nothing.
"""

from ops import run, sites
from promises.client import PASSWORD, Device, Reply
from warden_kit import api, given_up_at_paused_worker, log_in


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", "sync-1", edit=lambda it: it.replace("open_registration = true", "open_registration = false"))
        await site.must("accounts", "create", "warden", stdin=PASSWORD.encode())
        await site.must("accounts", "make-admin", "warden")
        admin = Device(site.session, site.urls[0], "", "", (await log_in(site, "warden", PASSWORD)).body["access_token"])

        async def register(name: str) -> Reply:
            body = {"username": name, "password": PASSWORD, "auth": {"type": "m.login.registration_token", "token": "welcome"}}
            return await Device(site.session, site.urls[0], "", "", "").call("POST", "/register", body)

        path, token = "/v1/registration_tokens/", {"token": "welcome", "uses_allowed": 1}
        async with given_up_at_paused_worker(site, admin, "POST", path + "new", token):
            await api(admin, "POST", path + "new", token)
            if (reply := await register("ann")).status != 200:
                raise RuntimeError(f"the token does not work: {reply}")
            await api(admin, "DELETE", path + "welcome")
        reply = await register("stranger")
        print("a stranger's registration gets", reply.status)
        if reply.status not in (200, 401, 403):
            raise RuntimeError(str(reply))
        return ["a token that was used up and deleted makes another account"] * (reply.status == 200)


run(main)

"""A registration that got no answer keeps its token's use for its name (docs/accounts.md).

A token has one use. The store is paused while the password is being hashed, until the client has its 503. The use is
then spent and the account is not made. The same request again must succeed. With --control another token is usable
meanwhile, which the client does not hold.
"""

import asyncio
import time

from acc import CONTROL, CannotTell, healthy, judge, request, world


async def check() -> list[str]:
    async with world(log=1, store=1, sync=1) as w:
        [store], [worker] = w.cluster.with_role("store"), w.cluster.with_role("sync")
        worker.config.write_text(worker.config.read_text().replace("open_registration = true", "open_registration = false"))
        worker.restart()
        await healthy(w.session, w.cluster.urls)
        api = f"{worker.url}/_matrix/client"

        async def new_token() -> str:
            return (await w.cluster.admin("accounts", "registration-token", "--uses", "1"))[1].split()[0]

        async def registration(name: str) -> tuple[str, dict]:
            token = await new_token()
            return token, {"username": name, "password": "a long password", "auth": {"type": "m.login.registration_token", "token": token}}

        async def usual_time(name: str) -> float:
            _, body = await registration(name)
            began = time.monotonic()
            await request(w.session, "POST", f"{api}/v3/register", body=body)
            return time.monotonic() - began

        if CONTROL:
            await new_token()
        for attempt, share in enumerate((0.4, 0.25, 0.55) * 4):
            delay = share * min([await usual_time(f"trial{attempt}-{number}") for number in range(3)])
            token, body = await registration(name := f"ann{attempt}")
            first = asyncio.create_task(request(w.session, "POST", f"{api}/v3/register", body=body))
            await asyncio.sleep(delay)
            store.pause()
            answer = await first
            store.resume()
            await asyncio.sleep(2)
            validity = await request(w.session, "GET", f"{api}/v1/register/m.login.registration_token/validity?token={token}")
            exists = (await request(w.session, "GET", f"{api}/v3/profile/@{name}:tern.test")).status == 200
            again = await request(w.session, "POST", f"{api}/v3/register", body=body)
            if not exists and not validity.body["valid"]:
                print(f"first: {answer}; the use is spent and there is no account\nagain: {again}")
                return [] if again.status == 200 else ["the retry is refused, so the token is lost"]
        raise CannotTell("the pause never fell between the checks and the spending")


judge(check)

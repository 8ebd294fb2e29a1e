"""After a restore, every partition goes by a bridge's latest registration from its first commit (backup.md).

1. Four stores, so that one lacks the registry's partition. A bridge has the users `lost0` to `lost7`. A backup is taken.
2. The bridge gets `gained0` to `gained7` in their place, exclusively, and another `hs_token`.
3. The backup is restored in place. While the cluster still watches the archive, each user writes in a private room.

The bridge must be sent just what its new users wrote, with the new token, and nobody may register a name of theirs.
With --control the backup is taken after step 2.
"""

from aiohttp import web
from keeping_kit import archived, with_archive
from ops import CONTROL, patiently, run, sites
from promises.client import Device
from warden_kit import Bridge


class Listener(Bridge):
    authorization = ""

    async def take(self, call: web.Request) -> web.Response:
        self.authorization = call.headers["Authorization"]
        return await super().take(call)


async def main() -> list[str]:
    async with sites() as (site,), Listener() as bridge:
        with_archive(site)
        await site.launch("log-1", *[f"store-{n}" for n in range(1, 5)], "sync-1")
        users = [await site.user(f"{kind}{nth}") for kind in ("lost", "gained") for nth in range(8)]
        rooms = [await it.create_room(preset="private_chat") for it in users]
        await bridge.add(site, {"namespaces": {"users": [{"regex": "@lost.*", "exclusive": False}]}})
        await site.must("backup", site.folder / "first")
        spaces = {"users": [{"regex": "@gained.*", "exclusive": False}, {"regex": "@irc_.*", "exclusive": True}]}
        await bridge.add(site, {"namespaces": spaces, "hs_token": "new"})
        await site.must("backup", site.folder / "second")
        await archived(site)
        await site.stop()
        site.wipe(*site.keepers)
        for name in site.keepers:
            await site.must("restore", site.folder / ("second" if CONTROL else "first"), on=name)
        site.start()

        async def say(user: Device, room: str, text: str) -> str:
            await patiently(user, "PUT", path := f"/rooms/{room}/send/m.room.message/{text}", {"body": text})
            return (await user.must("PUT", path, {"body": text}))["event_id"]

        said = [await say(user, room, "early") for user, room in zip(users, rooms, strict=True)]
        await site.in_order()
        await bridge.must_get(await say(users[-1], rooms[-1], "last"), 60)
        heard = [bridge.has(it) for it in said]
        await site.must("reopen-names")
        body = {"username": "irc_ann", "password": "a long password", "auth": {"type": "m.login.dummy"}}
        reply = await Device(site.session, site.urls[0], "", "", "").call("POST", "/register", body)
        faults = [f"of the lost and the gained users' messages it has {heard}"] * (heard != [False] * 8 + [True] * 8)
        faults += [f"it is called with {bridge.authorization}"] * (bridge.authorization != "Bearer new")
        return faults + [f"a stranger who asks for @irc_ann gets {reply}"] * (reply.body.get("errcode") != "M_EXCLUSIVE")


run(main)

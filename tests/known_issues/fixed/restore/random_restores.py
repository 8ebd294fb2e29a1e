"""A restore keeps access as the archive's latest moment has it, and nothing that was ended works again (backup.md).

One node plays logins, logouts, new passwords and changes of bridges, with restores of random earlier backups in between.
Each restore must leave the same tokens, passwords and bridges working as before it. The last follows a return to a copy
of the disk, and must bring back nothing that either history had ended.

`crates/store/bridges/tests/restores` plays many more chains, in memory.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from keeping_kit import archived, restore_in_place, with_archive
from ops import Site, patiently, run, sites
from promises.client import Device
from warden_kit import Bridge, log_in

SEED, RESTORES, STEPS = 1, 3, 6


@dataclass
class Play:
    site: Site
    rng: random.Random
    bridges: list[Bridge]
    passwords: dict[str, list[str]] = field(default_factory=dict)
    tokens: list[Device] = field(default_factory=list)

    async def working(self) -> set[str]:
        found = {it.token for it in self.tokens if (await it.call("GET", "/account/whoami")).status == 200}
        for name, passwords in self.passwords.items():
            found |= {it for it in passwords if (await log_in(self.site, name, it)).status == 200}
        return found

    async def new_password(self, name: str) -> None:
        self.passwords.setdefault(name, []).append(password := f"password {self.rng.random()} of {name}")
        await self.site.must("accounts", "reset-password", name, stdin=password.encode())

    async def log_in(self, name: str) -> None:
        body = (await log_in(self.site, name, self.passwords[name][-1])).body
        self.tokens.append(Device(self.site.session, self.site.urls[0], body["user_id"], body["device_id"], body["access_token"]))

    async def log_out(self, name: str) -> None:
        for device in [it for it in self.tokens if it.user.startswith(f"@{name}:")][-1:]:
            await device.call("POST", "/logout", {})

    async def change_bridge(self, _: str) -> None:
        bridge, token = self.rng.choice(self.bridges), f"token-{self.rng.random()}"
        bot = await bridge.add(self.site, {"as_token": token})
        self.tokens.append(Device(bot.session, bot.url, bot.user, "", token))

    async def steps(self) -> None:
        kinds: list[Callable[[str], Awaitable[None]]] = [self.new_password, self.log_in, self.log_in, self.log_out, self.change_bridge]
        for _ in range(STEPS):
            await self.rng.choice(kinds)(self.rng.choice(list(self.passwords)))


async def main() -> list[str]:
    async with sites() as (site,), Bridge("irc") as irc, Bridge("relay") as relay:
        with_archive(site)
        await site.launch("node-1")
        play, watcher = Play(site, random.Random(SEED), [irc, relay]), await site.user("watcher")
        for name in ("ann", "bob"):
            await site.user(name)
            await play.new_password(name)

        async def restore(backups: int) -> set[str]:
            await restore_in_place(site, str(play.rng.randrange(backups)))
            await patiently(watcher, "GET", "/devices")
            await site.must("reopen-names")
            return await play.working()

        for nth in range(RESTORES):
            await site.must("backup", site.folder / str(nth))
            await play.steps()
            before = await play.working()
            if differing := before ^ await restore(nth + 1):
                return [f"restore {nth} changes whether these work: {sorted(differing)}"]

        await site.stop()
        site.copy_disks("node-1")
        ended: set[str] = set()
        for goes_back in (False, True):
            if goes_back:
                await archived(site)
                await site.stop()
                site.roll_back("node-1")
            site.start()
            await site.in_order()
            await asyncio.sleep(7)
            for name in play.passwords:
                await play.new_password(name)
            before = await play.working()
            await play.steps()
            ended |= before - await play.working()
        return [f"{it} works again" for it in ended & await restore(RESTORES)]


run(main)

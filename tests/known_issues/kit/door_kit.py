"""One node with the OAuth API, and on request an LDAP directory or a clock that can be put forward."""

import asyncio
import glob
import os
import shutil
import subprocess
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any
from unittest.mock import patch

from ops import Site, sites
from promises.client import PASSWORD, Device, Reply
from rigs.launch import next_address
from sign_on_kit import PAGES

BASE, ROOT = "dc=tern,dc=test", "cn=root,dc=tern,dc=test"


@asynccontextmanager
async def node(ldap: bool = False, clock: bool = False) -> AsyncIterator[tuple[Site, str]]:
    async with sites() as (site,):
        site.add("node-1")
        site.plan()
        slapd, faked, text = None, {}, ""
        try:
            if ldap:
                site.ldap, config = f"ldap://{next_address()}", site.folder / "slapd.conf"
                lines = [f"include /etc/ldap/schema/{it}.schema" for it in ("core", "cosine", "inetorgperson")]
                lines += ["moduleload back_mdb", "moduleload ppolicy", "database mdb", f"suffix {BASE}", f"directory {site.folder}"]
                config.write_text("\n".join(lines + [f"rootdn {ROOT}", "rootpw root", "overlay ppolicy", ""]))
                program = shutil.which("slapd", path=os.environ["PATH"] + ":/usr/sbin")
                slapd = subprocess.Popen([program, "-d", "0", "-f", config, "-h", site.ldap])
                text += f'[sign_on.ldap]\nurl = "{site.ldap}"\nbase = "{BASE}"\n'
            if clock:
                put_clock_forward(site, 0)
                faked = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_CACHE_DURATION": "1"}
                faked |= {"FAKETIME_TIMESTAMP_FILE": str(site.folder / "clock"), "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
            site.change_plan(lambda plan: plan.replace("[clients]\n", '[clients]\npublic_url = "https://tern.test"\n') + text)
            with patch.dict(os.environ, faked):
                site.start()
            await site.in_order()
            if ldap:
                edit(site, f"dn: {BASE}\nobjectClass: domain\n")
            yield site, site.urls[0]
        finally:
            if slapd:
                slapd.kill()
                slapd.wait()


def put_clock_forward(site: Site, seconds: float) -> None:
    (site.folder / "clock.new").write_text(f"+{seconds}\n")
    (site.folder / "clock.new").rename(site.folder / "clock")


async def at_minute(site: Site, minute: float) -> None:
    put_clock_forward(site, minute * 60)
    await asyncio.sleep(3)


def edit(site: Site, ldif: str) -> None:
    command = ["ldapmodify", "-a", "-x", "-H", site.ldap, "-D", ROOT, "-w", "root"]
    subprocess.run(command, input=ldif, text=True, check=True, stdout=subprocess.DEVNULL)


def add_entry(site: Site, name: str, more: str = "") -> None:
    edit(site, f"dn: uid={name},{BASE}\nobjectClass: inetOrgPerson\ncn: {name}\nsn: {name}\nuserPassword: {PASSWORD}\n{more}")


async def log_in(site: Site, name: str, password: str = PASSWORD) -> Reply:
    body = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": name}, "password": password}
    return await Device(site.session, site.urls[0], "", "", "").call("POST", "/login", body)


async def status_of(site: Site, token: str) -> int:
    return (await Device(site.session, site.urls[0], "", "", token).call("GET", "/account/whoami")).status


async def post(site: Site, page: Any, **options: Any) -> Any:
    async with site.session.post(site.urls[0] + PAGES + page, **options) as got:
        return await got.json()

"""Email addresses and forgotten passwords, with matrix-js-sdk, a browser and a real mail server."""

import asyncio
import json
import re
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from mail import MailSite, by_password, new_address
from servers import PASSWORD, POOL, eventually

NEW = "a new password"
SPENT = "The link has expired, or has been used"


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[MailSite]:
    with ExitStack() as running:
        yield MailSite(running, tmp_path_factory.mktemp("site"), 3, "starttls")


def admin(site: MailSite, *words: str | Path) -> str:
    return asyncio.run(site.nodes[0].cluster.must(*words, on="node-0"))


def archived(site: MailSite) -> str:
    """A time at which the archive had everything so far."""
    position = json.loads(admin(site, "status", "--json", "--wait", "90"))["position"]

    def time_of_all() -> str | None:
        found = re.search(r"position (\d+), as of (\S+),", admin(site, "verify", "--archive"))
        return found[2] if int(found[1]) >= position else None

    return eventually("the archive has it all", time_of_all)


def ask(site: MailSite, what: str, address: str, attempt: int = 1) -> dict:
    body = {"client_secret": "secret", "email": address, "send_attempt": attempt}
    url = f"{site.url}/_matrix/client/v3/account/{what}/email/requestToken"
    # Once, since a retry would wait for the limit.
    response = POOL.request("POST", url, json=body)
    return response.json() | {"status": response.status}


def test_an_app_adds_an_address_and_resets_a_password_while_nodes_die(site: MailSite) -> None:
    ann, address = site.register("ann"), new_address("ann")
    assert site.app_calls(ann, "getCapabilities")["m.3pid_changes"] == {"enabled": True}
    sid = site.app_calls(None, "requestAdd3pidEmailToken", address.upper(), "s1", 1)["sid"]
    given = {"sid": sid, "client_secret": "s1"}
    site.nodes[0].kill()
    link = site.mail.link(address, 1)
    site.open(link)
    assert site.app_calls(ann, "addThreePidOnly", given)["flows"]
    add = lambda given: site.app_calls(ann, "addThreePidOnly", given | by_password(ann))
    assert add(given)["errcode"] == "M_THREEPID_AUTH_FAILED", "opening a link confirms nothing"
    site.confirm(link, "Confirm my address")
    assert add(given | {"client_secret": "s2"})["errcode"] == "M_THREEPID_AUTH_FAILED"
    assert [add(given)["status"] for _ in range(2)] == [200, 200]
    assert site.addresses(ann) == [address]

    identifier = {"type": "m.id.thirdparty", "medium": "email", "address": address.title()}
    login = {"type": "m.login.password", "identifier": identifier}
    log_in = lambda password: site.app_calls(None, "loginRequest", login | {"password": password})
    assert log_in(PASSWORD)["user_id"] == ann.id

    site.nodes[0].start()
    admin(site, "status", "--wait", "90")
    sid = site.app_calls(None, "requestPasswordEmailToken", address, "s3", 1)["sid"]
    auth = {"type": "m.login.email.identity", "threepid_creds": {"sid": sid, "client_secret": "s3"}}
    reset = lambda password: site.app_calls(None, "setPassword", auth, password, True)["status"]
    link = site.mail.link(address, 2)
    assert reset(NEW) == 401
    confirmed_to_add = auth | {"threepid_creds": given}
    assert site.app_calls(None, "setPassword", confirmed_to_add, NEW, True)["status"] == 401
    site.confirm(link, "Allow my app")
    site.nodes[1].kill()
    assert [reset(NEW), reset("a third password"), reset(NEW)] == [200, 403, 200]
    assert site.app_calls(ann, "whoami")["errcode"] == "M_UNKNOWN_TOKEN"
    assert [log_in(it)["status"] for it in [PASSWORD, "a third password"]] == [403, 403]
    assert SPENT in site.open(link)["text"]

    ann.token = log_in(NEW)["access_token"]
    assert site.app_calls(ann, "deleteThreePid", "email", address)["status"] == 200
    assert site.addresses(ann) == [] and log_in(NEW)["status"] == 403
    site.nodes[1].start()
    admin(site, "status", "--wait", "90")


def test_the_account_page_adds_an_address_and_a_forgotten_password_is_reset(site: MailSite) -> None:
    bob, address = site.register("bob"), new_address("b&lt{o}b")
    account_page = site.metadata["account_management_uri"]
    site.open(account_page)
    site.sign_in(bob.id)
    assert "no email address" in site.press("Add address", {"Email address": "<b>bob"})["text"]
    assert address in site.press("Add address", {"Email address": address})["text"]
    assert "has not been confirmed" in site.press("I have confirmed it")["text"]
    url, link = site.mail.link(address, 1).split("?link=")
    POOL.request("POST", url, fields={"link": link, "act": "confirm"}, encode_multipart=False)
    assert site.addresses(bob) == [], "whoever reads a mistyped address gains nothing"
    assert "The address is added" in site.press("I have confirmed it")["text"]

    site.open(account_page)
    site.press("Forgot your password?")
    assert site.press("Send me a link", {"Email address": address})["title"] == "Look at your mail"
    link = site.mail.link(address, 2)
    mail = site.mail.to(address)[1]
    assert (mail["To"], mail["From"]) == (address, "Chät <chat@example.org>")
    assert mail.get_content_type() == "text/plain" and bob.id in mail.get_content()
    assert "Allow my app" not in site.open(link)["text"]
    assert "1 to 512 bytes" in site.press("Change password", {"Password": "x" * 600})["text"]
    assert site.press("Change password", {"Password": NEW})["title"] == "Your password is changed"
    assert site.app_calls(bob, "whoami")["status"] == 401 and SPENT in site.open(link)["text"]

    site.open(account_page)
    assert address in site.sign_in(address, NEW)["text"]
    assert address not in site.press(f"Remove {address}")["text"]


@pytest.mark.parametrize("end", ["password", "address", "lock", "deactivation"])
def test_a_reset_that_is_open_in_a_browser_is_ended_by(site: MailSite, end: str) -> None:
    cal, address = site.register_with_address("cal")
    site.open(site.ask_for_reset(address))
    if end == "password":
        change = {"new_password": PASSWORD, "logout_devices": False}
        cal.call("POST", "/account/password", change | by_password(cal))
    elif end == "address":
        admin(site, "accounts", "remove-email", cal.id, address)
        admin(site, "accounts", "add-email", cal.id, address)
    elif end == "lock":
        admin(site, "accounts", "lock", cal.id)
    else:
        cal.call("POST", "/account/deactivate", by_password(cal))
    assert site.press("Change password", {"Password": NEW})["title"] == "That did not work"
    if end == "lock":
        admin(site, "accounts", "unlock", cal.id)
    assert site.log_in(cal.id, NEW)["status"] == 403
    assert admin(site, "accounts", "emails", cal.id).split() == [address][: end != "deactivation"]


def test_a_stranger_gets_the_same_answers_whether_or_not_an_address_has_an_account(
    site: MailSite,
) -> None:
    (_, known), unknown = site.register_with_address("dee"), new_address("nobody")
    # No answer may wait for the mail server.
    site.mail.process.send_signal(signal.SIGSTOP)
    answers = {
        address: [ask(site, "password", address, it) for it in [1, 1, 1, 2, 3, 4, 5, 6, 5]]
        for address in (known, unknown)
    }
    site.mail.process.send_signal(signal.SIGCONT)
    for got in answers.values():
        assert [it["status"] for it in got] == [200] * 7 + [429, 200], "over all three workers"
        assert [len(it) for it in {it.get("sid") for it in got} - {None}] == [32]
    assert ask(site, "3pid", known)["status"] == 200
    assert site.log_in(known, "a guess") == site.log_in(unknown, "a guess")
    site.mail.link(known, 7)
    assert (len(site.mail.to(known)), site.mail.to(unknown)) == (7, [])


def test_an_address_belongs_to_one_account_until_that_is_closed(site: MailSite) -> None:
    users, address = [site.register("eve") for _ in range(4)], new_address("eve")
    given = site.validate(address)
    add = lambda it: site.attempt("POST", "/v3/account/3pid/add", given | by_password(it), it.token)
    with ThreadPoolExecutor() as pool:
        codes = [it.get("errcode", "") for it in pool.map(add, users)]
    assert sorted(codes) == ["", *["M_THREEPID_IN_USE"] * 3]
    assert [site.addresses(it) for it in users] == [[] if it else [address] for it in codes]
    first = users.pop(codes.index(""))
    assert site.log_in(address)["user_id"] == first.id
    first.call("POST", "/account/deactivate", by_password(first))
    assert add(users[0])["status"] == 200 and site.log_in(address)["user_id"] == users[0].id


def test_what_cannot_be_mailed_is_refused_and_a_reset_outlasts_the_mail_server(
    site: MailSite,
) -> None:
    target = new_address("target")
    for odd in [f"a@example.org\r\nBcc: {target}", f"a@example.org,{target}", "a" * 9000 + target]:
        assert {ask(site, it, odd)["errcode"] for it in ["3pid", "password"]} == {"M_INVALID_PARAM"}
    assert ask(site, "3pid", "fay@elsewhere.test")["errcode"] == "M_THREEPID_DENIED"
    assert site.mail.to(target) == []

    _, address = site.register_with_address("fay")
    site.mail.stop()
    assert ask(site, "3pid", target)["status"] == 503
    assert ask(site, "password", address)["status"] == 200
    failures = lambda: "".join(it.cluster.log(it.name) for it in site.nodes).count("was not sent")
    before = failures()
    eventually("an attempt has failed", lambda: failures() > before)
    site.mail.start()
    assert ask(site, "3pid", target)["status"] == 200
    assert site.mail.link(target, 1) and site.mail.link(address, 2)


def test_an_admin_sets_and_finds_addresses(site: MailSite) -> None:
    boss, (gus, old), new = (
        site.register("boss"),
        site.register_with_address("gus"),
        new_address("g"),
    )
    admin(site, "accounts", "make-admin", boss.id)

    def call(method: str, path: str, *addresses: str) -> dict:
        body = {"threepids": [{"medium": "email", "address": it} for it in addresses]}
        url, headers = f"{site.url}/_synapse/admin{path}", {"Authorization": f"Bearer {boss.token}"}
        return POOL.request(method, url, json=body, headers=headers).json()

    assert call("PUT", f"/v2/users/{boss.id}", new, old)["errcode"] == "M_THREEPID_IN_USE"
    assert site.addresses(boss) == []
    assert [it["address"] for it in call("PUT", f"/v2/users/{gus.id}", new)["threepids"]] == [new]
    found = [call("GET", f"/v1/threepid/email/users/{it}").get("user_id") for it in (old, new)]
    assert found == [None, gus.id]


def test_a_restore_brings_back_no_address_or_link_and_a_rehearsal_sends_nothing(
    tmp_path: Path,
) -> None:
    (tmp_path / "archive").mkdir()
    with ExitStack() as running:
        site = MailSite(running, tmp_path, 1, "tls", f'[archive]\nfolder = "{tmp_path}/archive"\n')
        [node], (ann, kept) = site.nodes, site.register_with_address("ann")
        stolen, later = new_address("stolen"), new_address("later")
        admin(site, "accounts", "add-email", ann.id, stolen)
        link = site.ask_for_reset(kept)
        moment = archived(site)
        admin(site, "accounts", "remove-email", ann.id, stolen)
        admin(site, "accounts", "add-email", ann.id, later)
        archived(site)

        node.stop()
        node.wipe()
        admin(site, "restore", "--archive", "--at", moment, "--rehearsal")
        node.start().wait_until(node.is_healthy)
        assert site.addresses(ann) == [kept, later]
        assert [site.log_in(it)["status"] for it in (kept, stolen, later)] == [200, 403, 200]
        assert SPENT in site.open(link)["text"]
        for what in "3pid", "password":
            assert "does not act as the server" in ask(site, what, kept)["error"]
        assert len(site.mail.to(kept)) == 2

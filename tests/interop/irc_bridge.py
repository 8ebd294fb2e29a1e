"""Heisenbridge carries a conversation with ngIRCd, set up by the commands of docs/bridges.md."""

import asyncio
import contextlib
import shlex
import subprocess
import sys
from pathlib import Path

from rigs.launch import PATIENCE_S
from servers import HALYARD, Halyard, Server, World
from users import Json, User, eventually

GUIDE = Path(__file__).resolve().parents[2] / "docs/bridges.md"
NGIRCD = """
[Global]
Name = irc.test
Info = A test
Listen = 127.0.0.1
Ports = {port}
MotdPhrase = Hello
[Limits]
MaxPenaltyTime = 0
[Options]
DNS = no
Ident = no
PAM = no
"""


class Chatter:
    """Bob, on IRC."""

    async def connect(self, server: Server) -> bool:
        with contextlib.suppress(ConnectionRefusedError):
            self.reader, self.writer = await asyncio.open_connection("127.0.0.1", server.port)
            return True
        return False

    def send(self, line: str) -> None:
        self.writer.write(f"{line}\r\n".encode())

    async def hear(self, text: str) -> None:
        async with asyncio.timeout(PATIENCE_S):
            await self.reader.readuntil(text.encode())


async def start_bridge(world: World, halyard: Halyard, owner: User) -> None:
    bridge = Server(world)
    commands = GUIDE.read_text().split("```")[1].splitlines()[1:]
    own = {
        "heisenbridge": Path(sys.executable).with_name("heisenbridge"),
        "halyard": HALYARD,
        "irc.yaml": bridge.directory / "irc.yaml",
        "@ann:example.org": owner.id,
        "http://127.0.0.1:8008": halyard.url,
    }
    generate, add, run = ([own.get(word, word) for word in shlex.split(it)] for it in commands)
    assert halyard.url in run
    generate += ["--listen-port", str(bridge.port)]
    add += ["--dir", halyard.directory / "data"]
    for command in generate, add:
        await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)
    bridge.spawn(run)


async def accept_invite(user: User) -> str:
    async def invites() -> Json | None:
        return (await user.call("GET", "sync")).get("rooms", {}).get("invite")

    [room] = await eventually("the bridge invites", invites)
    await user.call("POST", "join", room)
    return room


async def message_with(user: User, room: str, text: str) -> Json:
    async def find() -> Json | None:
        page = await user.call("GET", "rooms", room, "messages", query={"dir": "b", "limit": 100})
        return next((it for it in page["chunk"] if text in it["content"].get("body", "")), None)

    return await eventually(f"a message says {text!r}", find)


async def main() -> None:
    async with World() as world:
        halyard, irc, bob = Halyard(world), Server(world), Chatter()
        halyard.name = "hs.test"
        (config := irc.directory / "ngircd.conf").write_text(NGIRCD.format(port=irc.port))
        irc.spawn(["ngircd", "--nodaemon", "--passive", "--config", config])
        await halyard.start("cluster", {})
        ann = await User.register(halyard, "ann")
        await start_bridge(world, halyard, ann)

        await eventually("ngIRCd listens", lambda: bob.connect(irc))
        bob.send("NICK bob\r\nUSER bob 0 * :Bob\r\nJOIN #tea")
        await bob.hear(" 366 bob #tea ")
        control = await accept_invite(ann)
        await message_with(ann, control, "Howdy")
        await ann.say(control, f"addnetwork net; addserver net 127.0.0.1 {irc.port}; open net")
        network = await accept_invite(ann)
        await message_with(ann, network, "Welcome")
        await ann.say(network, "nick ann; username ann; connect")
        await message_with(ann, network, "Hello")
        await ann.say(network, "join #tea")
        channel = await accept_invite(ann)
        print("ok     Heisenbridge registers, and opens a room for a channel")

        await ann.say(channel, "tea at four?")
        await bob.hear("PRIVMSG #tea :tea at four?")
        bob.send("PRIVMSG #tea :with scones")
        puppet = (await message_with(ann, channel, "with scones"))["sender"]
        assert puppet == "@irc_net_bob:hs.test", puppet
        print("ok     a conversation goes both ways, and Bob speaks as a user of the bridge")

        await ann.leave(channel)
        await bob.hear("PART #tea")
        print("ok     Ann leaves the room, and with it the channel")


asyncio.run(main())

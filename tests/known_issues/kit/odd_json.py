"""JSON that is valid and that a parser may trip over, and requests that send it as it is written."""

import json
import random
from pathlib import Path
from typing import Any

import aiohttp
from ops import Site
from promises.client import API, Device, Reply
from rigs.launch import Node
from yarl import URL

DEHYDRATED = "/_matrix/client/unstable/org.matrix.msc3814.v1/dehydrated_device"
# Rust rounds it to the greatest float, but `serde_json` calls it out of range.
NEARLY_ENDLESS = 17976931348623158 * 10**292
# Half of a surrogate pair is what JavaScript writes for an emoji that was cut in two.
TEXTS = [r'"\ud83d"', r'"\ude00\ud83d"', r'"a\u0000\\\ud83d\ude00"', r'"\u0024"', '""']
NUMBERS = [str(NEARLY_ENDLESS), f"-{NEARLY_ENDLESS}", "1.797693134862315807e308", "1e-999", "-0", "1E2", str(2**64)]


def odd_text(dice: random.Random, depth: int = 2) -> str:
    """Any of those, on its own or inside others, under odd or repeated keys."""
    match dice.randrange(5 if depth else 2):
        case 0:
            return dice.choice(TEXTS)
        case 1:
            return dice.choice(NUMBERS)
        case 2:
            return "[ " + ",\n".join(odd_text(dice, depth - 1) for _ in range(3)) + "]"
        case 3:
            return "{" + ",".join(f"{dice.choice(TEXTS)} : {odd_text(dice, depth - 1)}" for _ in range(3)) + "}"
    return "[" * 90 + odd_text(dice, 0) + "]" * 90


def odd_value(dice: random.Random) -> Any:
    """What another server can sign, in a room of version 5 or older."""
    value = dice.choice([NEARLY_ENDLESS, -NEARLY_ENDLESS])
    for _ in range(dice.choice([0, 0, 1, 2, 90])):
        value = dice.choice([[value, 2**64], {"\0": value, "half": 0.5}])
    return value


def written(body: Any, odd: str) -> str:
    """With `odd` in the place of each text `ODD`."""
    return json.dumps(body).replace('"ODD"', odd)


async def as_written(user: Device, method: str, path: str, text: str | None = None) -> Reply:
    """A path that does not begin with `/_` is under the client API."""
    url = URL(user.url + (path if path.startswith("/_") else API + path), encoded=True)
    try:
        async with user.session.request(method, url, data=text, headers={"Authorization": f"Bearer {user.token}"}) as got:
            return Reply(got.status, json.loads(await got.text()))
    except aiohttp.ClientError as error:
        return Reply(0, type(error).__name__)


def crashes(site: Site) -> list[str]:
    """Each node that has ended by itself, and each panic, also a contained one."""
    ended = [f"{name} ended with {it.exit_code()}" for name, it in site.nodes.items() if it.exit_code() is not None]
    return ended + sorted(
        {line[line.index("panicked") :] for name in site.nodes for line in site.log(name).splitlines() if "panicked" in line}
    )


def peak_mib(node: Node) -> int:
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next(int(it.split()[1]) >> 10 for it in lines if it.startswith("VmHWM"))

"""A write that got 429 has no effect, and one that is refused halfway gets 503.

900 phones have changed hands. While one of two partitions is overloaded, each new owner sets a pusher with the phone's key.
Afterwards nobody who got 429 may have a pusher. With `--control` there is no overload.
"""

from collections import Counter
from typing import Any

from cases import verdict
from crowd import enrol, several
from rigs.launch import next_address
from shedding import WORKERS, each_once, two_partitions


def setting(it: Any) -> tuple[str, str, dict[str, Any]]:
    names = {"app_id": "app", "pushkey": it.phone, "app_display_name": "App", "device_display_name": "Phone"}
    return "POST", "/pushers/set", names | {"kind": "http", "lang": "en", "data": {"url": "https://push.test/_matrix/push/v1/notify"}}


async def main() -> tuple[bool, str]:
    async with two_partitions(peers={"push.test": f"http://{next_address()}"}) as cluster:

        async def hand_on(number: int) -> Any:
            old, new = [await enrol(cluster.urls[number % WORKERS], f"{it}{number}") for it in ("old", "new")]
            old.phone = new.phone = f"phone{number}"
            await old.must(*setting(old))
            old.close()
            return new

        await each_once(cluster, people := await several(range(900), hand_on), setting)
        read = await several([it for it in people if it.status == 429], lambda it: it.must("GET", "/pushers"))
        landed = sum(bool(it["pushers"]) for it in read)
        return landed > 0, f"statuses {dict(Counter(it.status for it in people))}; {landed} who got 429 have the pusher"


verdict(main)

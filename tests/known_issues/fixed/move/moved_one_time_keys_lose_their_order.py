"""One-time keys are given out oldest first, also those that came from Synapse.

Bob uploads three keys in turn, under the names that vodozemac gives its keys 12, 13 and 14. The server moves, and Ann
claims them. With --control they are keys 1, 2 and 3, whose names also sort by age.
"""

import asyncio
import base64

from fed import CONTROL, main
from federated_move import moving

KIND = "signed_curve25519"


async def case() -> str | None:
    async with moving(others=0) as move:
        ann, bob = await move.net.user(move.name, "ann"), await move.net.user(move.name, "bob")
        await bob.must("POST", "/keys/upload", bob.identity())
        numbers = (1, 2, 3) if CONTROL else (12, 13, 14)
        names = [f"{KIND}:" + base64.b64encode(it.to_bytes(8, "big")).decode().rstrip("=") for it in numbers]
        for name in names:
            await bob.must("POST", "/keys/upload", {"one_time_keys": {name: {"key": name, "signatures": {}}}})
            await asyncio.sleep(0.1)
        [ann] = await move.finish(ann)
        given = []
        for _ in names:
            claimed = await ann.must("POST", "/keys/claim", {"one_time_keys": {bob.user: {bob.id: KIND}}})
            given += claimed["one_time_keys"][bob.user][bob.id]
        if given != names:
            return f"they were uploaded as {names}, and given out as {given}"


main(case)

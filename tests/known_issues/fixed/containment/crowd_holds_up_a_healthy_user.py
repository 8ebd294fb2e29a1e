"""No kind of request by a healthy user waits for a crowd that is stuck (promises.md, Fair and Contained).

The crowd needs a dead partition, or with `--server` a server that hangs. With `--sockets` it reads no answers, and with `--work` it
asks for much work. Each healthy request begins behind the crowd's, and must succeed before half of those have ended, other than by
being shed with 429. One that waits for them never does, so those that a busy machine has made late are played again. With `--timed`
each must also take at most 2 s in the first round. `--control` leaves the crowd away.
"""

# Also: --server
# Also: --sockets
# Also: --work
# Timed: --timed
# Timed: --timed --server
# Timed: --timed --sockets
# Timed: --timed --work

import asyncio
import sys
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from typing import Any

import stuck_crowds
from bridge_kit import Bridge, Gateway, listening
from cases import CONTROL, run
from forkcheck.common import Refused
from healthy_requests import KINDS, World
from lone import lone
from outage import Neighbour, Stage, staged
from promises import peer
from rigs.launch import next_address
from stuck_crowds import Far, Stuck

CROWDS = {"--server": stuck_crowds.on_a_hung_server, "--sockets": stuck_crowds.on_unread_sockets, "--work": stuck_crowds.on_their_own_work}
CROWD = next((it for option, it in CROWDS.items() if option in sys.argv), None)
TIMED = "--timed" in sys.argv
ROUNDS = 1 if TIMED else 4


@asynccontextmanager
async def stage_with(peers: dict[str, str]) -> AsyncIterator[Stage]:
    if not CROWD:
        async with staged(log=1, sync=1, peers=peers) as stage:
            yield stage
        return
    async with lone(peers=peers) as site:
        stage = Stage()
        stage.cluster, stage.session, stage.doomed = site, site.session, set()
        yield stage


async def until_admitted(probe: Stuck) -> None:
    """A node that is short of time turns away some of anybody's requests."""
    while True:
        try:
            await probe()
        except (RuntimeError, Refused) as error:
            if not any(it in str(error) for it in ("M_LIMIT_EXCEEDED", "cannot answer yet")):
                raise
            await asyncio.sleep(0.5)
        else:
            return


async def play(probes: dict[str, Stuck], crowd: list[Stuck]) -> dict[str, str]:
    """What went wrong with each kind that did not hold."""
    asked = [asyncio.create_task(it()) for it in crowd]
    await asyncio.sleep(1)
    stuck = [it for it in asked if not it.done()]
    print(f"{len(stuck)} of {len(asked)} are stuck")
    # A node that is short of time refuses most of them at once.
    assert CONTROL or len(stuck) >= 16, "the crowd is not stuck"
    seconds: dict[str, float] = {}

    async def judge(kind: str) -> str | None:
        began = time.monotonic()
        try:
            await asyncio.wait_for(until_admitted(probes[kind]), 60)
        except (RuntimeError, Refused, TimeoutError) as error:
            return f"it failed with {error!r}"
        seconds[kind] = round(time.monotonic() - began, 1)
        if (ended := sum(it.done() and it.result() != 429 for it in stuck)) > len(stuck) / 2:
            return f"it came after {ended} of the crowd's {len(stuck)}"
        return f"it took {seconds[kind]} s" if TIMED and seconds[kind] > 2 else None

    faults = await asyncio.gather(*map(judge, probes))
    print(f"seconds: {seconds}, and {sum(it.done() for it in stuck)} of the crowd's have ended")
    for task in asked:
        task.cancel()
    await asyncio.gather(*asked, return_exceptions=True)
    return {kind: fault for kind, fault in zip(probes, faults, strict=True) if fault}


async def case() -> str | None:
    gateway, far, hung, near = Gateway(), Far(hangs=False), Far(hangs=True), next_address()
    async with AsyncExitStack() as stack:
        stage = await stack.enter_async_context(
            stage_with(gateway.peers | {it: f"http://{it}" for it in (far.address, hung.address, near)})
        )
        bridge = Bridge(stage.name("@bridge{}:tern.test")[1:].split(":")[0])
        neighbour = Neighbour(stage.session, near, stage.cluster.urls[0], "tern.test", 11)
        mocks: list[Any] = [gateway, far, hung, bridge]
        for server in *map(listening, mocks), peer.listening(neighbour):
            await stack.enter_async_context(server)
        world = World(stage, gateway, bridge, await bridge.add(stage.cluster, stage.session, users="@ghost_.*"), neighbour, far)
        crowd = await (CROWD or stuck_crowds.on_a_dead_partition)(stage, hung)
        faults = dict.fromkeys(KINDS, "")
        for nth in range(ROUNDS):
            probes = await world.prepare(list(faults))
            if not CROWD and nth == 0:
                await stage.strike(3)
            print(faults := await play(probes, [] if CONTROL else crowd))
            if not faults:
                return None
        return f"these wait for the crowd: {faults}"


run(case)

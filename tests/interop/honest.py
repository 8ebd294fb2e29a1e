"""Random honest use of three servers, under latency, splits, 502s and crashes.

Once all is quiet, and with no further message to help, the servers in each room must hold the same
state, each user's own server must agree about their membership, and each member must be able to
page to every message that they may see, and must have been told of every device.
"""

from __future__ import annotations

import argparse
import asyncio
import itertools
import sys
import time
from collections import Counter
from pathlib import Path
from random import Random

import aiohttp

from rigs.launch import PATIENCE_S
from rigs.links import Link
from servers import Halyard, Synapse, World
from stories import Story
from traffic import story_of
from users import Refused

QUIET_S = 1.5


class Network:
    async def start(self, world: World, synapses: int) -> None:
        self.halyards = [Halyard(world) for _ in range(3 - synapses)]
        self.servers = [*self.halyards, *(Synapse(world) for _ in range(synapses))]
        for number, server in enumerate(self.servers):
            server.name = server.listen.address if synapses else f"s{number}.test"
        self.links, self.directory = {}, world.directory
        for source, target in itertools.permutations(self.servers, 2):
            tls = world.authority.tls if isinstance(source, Synapse) else None
            if tls and (shared := [it for it in world.links if it.address == target.name]):
                self.links[source, target] = shared[0]
                continue
            self.links[source, target] = link = await Link.to(target.port, tls)
            world.links.append(link)
            if tls:
                # Synapse finds a server by its name alone.
                target.name = link.address
        for server in self.servers:
            peers = {to.name: it.url for (source, to), it in self.links.items() if source is server}
            if isinstance(server, Synapse):
                await server.start(peers, world.authority)
            else:
                await server.start("serve", peers, TOKIO_WORKER_THREADS="2")

    async def misbehave(self, random: Random, began: float, use: asyncio.Future) -> list[str]:
        """Until `use` ends. Returns what it did, with all healed."""
        log, self.began = [], began
        while not use.done():
            now = time.monotonic()
            latency_s, loss = random.choice([0, 0.05, 0.2]), random.choice([0, 0, 0.2])
            one, *others = random.sample(self.servers, len(self.servers))
            pairs = [pair for other in others for pair in ((one, other), (other, one))]
            cut = pairs[: random.choice([0, 0, 1, 2, 4])]
            for pair, link in self.links.items():
                link.latency_s, link.loss = latency_s, loss
                link.set_cut(pair in cut)
            down = [f"{source.name} > {target.name}" for source, target in cut]
            log.append(f"{now - began:.2f}: latency {latency_s}, loss {loss}, cut {down}")
            if random.random() < 0.1 and self.halyards:
                victim = random.choice(self.halyards)
                log.append(f"{now - began:.2f}: {victim.name} crashes")
                await victim.crash()
            await asyncio.sleep(random.uniform(0.3, 1.5))
        for link in self.links.values():
            link.latency_s = link.loss = 0
            link.set_cut(False)
        return log

    def record_anew(self) -> None:
        for link in self.links.values():
            link.exchanges = []

    def keep_traffic(self, story: Story) -> Path:
        exchanges = {(one.name, to.name): it.exchanges for (one, to), it in self.links.items()}
        file = self.directory / f"seed-{story.seed}.txt"
        file.write_text(story_of(story.room, story.version, exchanges, self.began))
        return file

    async def quiet(self) -> None:
        """A server that goes on retrying something is not waited for for ever."""
        since = time.monotonic()
        while (now := time.monotonic()) < since + 10 * QUIET_S:
            if now > max(since, *(link.last_used for link in self.links.values())) + QUIET_S:
                return
            await asyncio.sleep(0.1)


async def lasting_faults(story: Story, patience_s: float) -> list[str]:
    deadline = time.monotonic() + patience_s
    while True:
        try:
            faults = await story.faults()
        except (Refused, aiohttp.ClientError) as refusal:
            faults = [f"refusal: {refusal}"]
        if not faults or time.monotonic() > deadline:
            return faults
        await asyncio.sleep(1)


async def judge(story: Story, network: Network, weather: list[str]) -> str:
    """Returns the kind of the first fault, or `passed`."""
    if not (faults := await lasting_faults(story, PATIENCE_S)):
        return "passed"
    for _ in range(2):
        await story.everyone_speaks()
        await network.quiet()
    is_lasting = await lasting_faults(story, 0)
    how_long = "although everyone speaks" if is_lasting else "until someone speaks"
    kind = f"{faults[0].split(':')[0]} {how_long}"
    steps = sorted(story.log + weather, key=lambda line: float(line.split()[0].rstrip(":")))
    print(
        f"FAILED {story}: {kind}",
        *faults,
        f"{story.owner.id} made {story.room}",
        f"Its graph and traffic are in {network.keep_traffic(story)}",
        *steps,
        sep="\n    ",
    )
    return kind


async def main(options: argparse.Namespace) -> None:
    tally, moves = Counter(passed=0), 0
    seeds = range(options.first, options.first + options.rooms)
    async with World() as world:
        network = Network()
        await network.start(world, options.synapse)
        for start in range(0, len(seeds), options.at_once):
            batch = seeds[start : start + options.at_once]
            network.record_anew()
            stories = [Story(it, network.servers, options.gentle, options.versions) for it in batch]
            await asyncio.gather(*(story.set_up() for story in stories))
            began = time.monotonic()
            use = asyncio.gather(*(story.play(began, options.moves) for story in stories))
            weather = await network.misbehave(Random(batch[0]), began, use)
            await use
            await network.quiet()
            tally.update(await asyncio.gather(*(judge(it, network, weather) for it in stories)))
            for story in stories:
                story.close()
                moves += story.moves_made
            print(
                f"{tally.total()} rooms, {moves} moves:",
                ", ".join(f"{count} {it}" for it, count in tally.items()),
            )
        if tally["passed"] < len(seeds):
            sys.exit(1)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--rooms", type=int, default=12)
parser.add_argument("--first", type=int, default=0, help="the first seed")
parser.add_argument("--at-once", type=int, default=12, help="rooms that share their faults")
parser.add_argument("--moves", type=int, default=12, help="that each user tries")
parser.add_argument("--versions", nargs="+", default=["10", "11", "12"], help="of rooms, by turns")
parser.add_argument(
    "--synapse", type=int, nargs="?", const=1, default=0, help="as so many of the three"
)
parser.add_argument(
    "--gentle",
    action="store_true",
    help="leave out moves that can overrule each other",
)
asyncio.run(main(parser.parse_args()))

"""Crossings that leave two honest servers apart, whichever software the first one runs.

They are the faults that random honest use still meets. Each is played between a Halyard and a
Synapse, and between two Synapses, and must end alike.
Two others, which Halyard mends, are played first.
"""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from itertools import permutations
from urllib.parse import quote

from rigs.links import Link
from servers import Halyard, Server, Synapse, World
from users import User, eventually

FETCH = b"POST /_matrix/federation/v1/get_missing_events/"
SEND = b"PUT /_matrix/federation/v1/send/"
HIDDEN = {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}


async def verdict_on(event: str, reader: User) -> str:
    async def judged() -> str | None:
        return None if (verdict := await reader.server.verdict(event)) == "dropped" else verdict

    return await eventually(f"{reader.server} has judged {event}", judged)


async def gather_in(room: str, ann: User, cat: User, bob: User) -> None:
    for user in (cat, bob):
        await user.enter("join", room, ann.server)
    welcome = await ann.say(room, "welcome")
    await eventually("Bob is welcome", lambda: bob.has(room, welcome))
    await bob.members(room)


async def until_out(room: str, ann: User, bob: User) -> None:
    async def is_out() -> bool:
        return bob.id not in await ann.members(room)

    await eventually("Bob is out for Ann", is_out)


async def heal(room: str, bob: User, world: World) -> None:
    """Synapse calls a server that has failed only once it hears from it."""
    world.set_cut(False)
    await bob.say(room, "anyone there?")


async def message_crosses_a_stay(ann: User, bob: User, world: World) -> bool:
    """Cat speaks and leaves while nothing reaches Bob, who then leaves and comes back."""
    cat, room = await User.register(ann.server, "cat"), await ann.create("11")
    await gather_in(room, ann, cat, bob)
    world.links[-1].set_cut(True)
    said = await cat.say(room, "goodbye")
    await cat.leave(room)
    await bob.leave(room)
    await until_out(room, ann, bob)
    await bob.enter("join", room, ann.server)
    await bob.members(room)
    await heal(room, bob, world)
    return await verdict_on(said, bob) == "soft-failed"


async def change_crosses_a_closing(ann: User, bob: User, world: World) -> bool:
    """Bob renames himself and closes the room, while Cat closes it too."""
    cat = await User.register(ann.server, "cat")
    levels = {"users": {ann.id: 100, bob.id: 50, cat.id: 50}}
    room = await ann.create("2", power_level_content_override=levels)
    await gather_in(room, ann, cat, bob)
    world.links[-1].set_cut(True)
    closing = await cat.set_state(room, "m.room.join_rules", join_rule="knock")
    await bob.set_state(room, "m.room.member", bob.id, membership="join", displayname="B")
    await bob.say(room, "hello")
    await until_out(room, ann, bob)
    change = await bob.set_state(room, "m.room.join_rules", join_rule="knock")
    await heal(room, bob, world)
    if isinstance(ann.server, Synapse):
        await verdict_on(change, ann)
    is_in = await verdict_on(closing, bob) == "accepted" and bob.id in await bob.members(room)
    return is_in and bob.id not in await ann.members(room)


async def message_follows_a_signed_invite(ann: User, bob: User, world: World) -> bool:
    """Bob's server builds on an invite that it has only signed, and misses that Cat left before it.

    So it takes Cat for a reader of his message. By the graph she is none, although she is back.
    """
    cat, bea = await User.register(ann.server, "cat"), await User.register(bob.server, "bea")
    room = await ann.create("10", initial_state=[HIDDEN])
    await gather_in(room, ann, cat, bob)
    world.links[-1].holds = SEND
    await cat.leave(room)
    await ann.act_on("invite", room, bea)
    await cat.enter("join", room, ann.server)
    await bea.enter("join", room, ann.server)
    said, readers = await bob.say(room, "hello, Cat"), await bob.members(room)
    await eventually("Ann has it", partial(ann.has, room, said))
    world.links[-1].holds = None
    return cat.id in readers and not await cat.has(room, said)


@asynccontextmanager
async def answer_to_an_unheard_question(
    ann: User, bob: User, third: Server, world: World
) -> AsyncIterator[tuple[str, str, Link]]:
    """Cat's question never reaches Bob, and Ann's answer does. Gives the room, that answer, and
    the link to Ann, which holds the request for its parent."""
    cat, room = await User.register(third, "cat"), await ann.create("11")
    await gather_in(room, ann, cat, bob)
    await eventually("Cat knows of Bob", partial(cat.has, room, await ann.say(room, "all here")))
    [to_ann] = (it for it in world.links if it.address == ann.server.name)
    to_ann.holds, to_ann.last_held = FETCH + quote(room, "").encode(), 0.0
    world.links[-1].refuses = (b"/send/", f'origin="{third.name}"'.encode())
    await eventually("Ann is asked", partial(ann.has, room, await cat.say(room, "anyone there?")))
    answer = await ann.say(room, "yes")
    await eventually("Bob's server asks for the question", lambda: to_ann.last_held)
    yield room, answer, to_ann
    to_ann.holds, to_ann.refuses, world.links[-1].refuses = None, (), ()


async def one_fetch_fails(ann: User, bob: User, third: Server, world: World) -> bool:
    async with answer_to_an_unheard_question(ann, bob, third, world) as (room, answer, to_ann):
        to_ann.holds, to_ann.refuses = None, (FETCH,)
        verdict = await bob.server.verdict(answer)
        to_ann.refuses = ()
        await eventually("Bob hears Ann", partial(bob.has, room, await ann.say(room, "hello?")))
    return verdict == "dropped"


async def last_member_leaves_during_a_fetch(
    ann: User, bob: User, third: Server, world: World
) -> bool:
    """The answer stays hidden once he is back, although Ann was a member throughout."""
    async with answer_to_an_unheard_question(ann, bob, third, world) as (room, answer, to_ann):
        to_ann.holds = FETCH, SEND
        await bob.leave(room)
        to_ann.holds = SEND
        await verdict_on(answer, bob)
    await until_out(room, ann, bob)
    await bob.enter("join", room, ann.server)
    return "yes" not in await bob.history(room)


async def join_reaches_the_closer_last(ann: User, bob: User, third: Server, world: World) -> bool:
    """Ann closes Bob's room while Cat joins through him. Her server never has Cat as a member."""
    cat, levels = await User.register(third, "cat"), {"users": {bob.id: 100, ann.id: 50}}
    room = await bob.create("10", power_level_content_override=levels)
    await ann.enter("join", room, bob.server)
    await ann.members(room)
    world.links[-1].holds = SEND
    await ann.set_state(room, "m.room.join_rules", join_rule="knock")
    await cat.enter("join", room, bob.server)
    await cat.members(room)
    world.links[-1].holds = None
    await until_out(room, bob, cat)
    for speaker, reader in permutations((bob, ann)):
        await eventually("it is heard", partial(reader.has, room, await speaker.say(room, "hi")))
    return cat.id in await cat.members(room) - await ann.members(room)


async def message_is_fetched_from_a_later_joiner(
    ann: User, bob: User, third: Server, world: World
) -> bool:
    """Cat may not read what Ann said before she came. Bob may, but asks Cat's server first."""
    cat, room = await User.register(third, "cat"), await ann.create("10", initial_state=[HIDDEN])
    await gather_in(room, ann, await User.register(ann.server, "amy"), bob)
    world.links[-1].refuses = (b"/send/", f'origin="{ann.server.name}"'.encode())
    said = await ann.say(room, "hello, Bob")
    await cat.enter("join", room, ann.server)
    await cat.members(room)
    await cat.history(room)
    await cat.say(room, "hello")
    await verdict_on(said, bob)
    world.links[-1].refuses = ()
    await bob.say(room, "anyone there?")
    await eventually("Bob hears Ann", partial(bob.has, room, await ann.say(room, "yes")))
    return not (await bob.has(room, said))["content"]


async def rename_crosses_a_kick(ann: User, bob: User, third: Server, world: World) -> None:
    """It brings Bob back. His server must then learn of Dan, who joined behind a message of Cat's
    while Bob was out, although only Cat's server tells it."""
    cat, dan = await User.register(third, "cat"), await User.register(third, "dan")
    await bob.enter("join", room := await ann.create("11"), ann.server)
    await cat.enter("join", room, ann.server)

    async def knows_of(user: User) -> bool:
        return user.id in await bob.members(room)

    await eventually("Bob knows of Cat", partial(knows_of, cat))
    world.links[-1].holds = SEND
    await ann.say(room, "goodbye")
    await ann.act_on("kick", room, bob)
    await until_out(room, cat, bob)
    for _ in range(3):
        await cat.say(room, "he is gone")
    await dan.enter("join", room, cat.server)
    rename = await bob.set_state(room, "m.room.member", bob.id, membership="join", displayname="B")
    await eventually("Bob is back", partial(cat.has, room, rename))
    world.links[-1].holds = None
    await cat.say(room, "welcome back")
    await eventually("Bob knows of Dan", partial(knows_of, dan))


async def one_fetch_fails_behind_a_join(ann: User, bob: User, third: Server, world: World) -> None:
    """Bob's server drops Amy's join, and must get it again although nobody speaks."""
    amy = await User.register(ann.server, "amy")
    async with answer_to_an_unheard_question(ann, bob, third, world) as (room, answer, to_ann):
        to_ann.holds, to_ann.refuses = None, (FETCH,)
        await bob.server.verdict(answer)
        to_ann.holds, to_ann.last_held = FETCH, 0.0
        await amy.enter("join", room, ann.server)
        join = (await ann.state(room))["m.room.member", amy.id]
        await eventually("Bob's server asks for its parents", lambda: to_ann.last_held)
        to_ann.holds = None
        assert await bob.server.verdict(join) == "dropped"
        to_ann.refuses = ()
        await eventually("Bob knows of Amy", partial(bob.has, room, join))


async def one_fetch_fails_behind_an_answer(
    ann: User, bob: User, third: Server, world: World
) -> None:
    """Bob's server drops Ann's answer, and must get it again although nobody speaks."""
    async with answer_to_an_unheard_question(ann, bob, third, world) as (room, answer, to_ann):
        to_ann.holds, to_ann.refuses = None, (FETCH,)
        await bob.server.verdict(answer)
        to_ann.refuses = ()
        await eventually("Bob hears Ann", partial(bob.has, room, answer))


async def main() -> None:
    async with World(in_memory=True) as world:
        servers = halyard, synapse, other = Halyard(world), Synapse(world), Synapse(world)
        for server in servers:
            world.links.append(link := await Link.to(server.port, world.authority.tls))
            server.name = link.address
        peers = {it.name: f"https://{it.name}" for it in (synapse, other)}
        await asyncio.gather(
            halyard.start("serve", peers, "--federation-ca", world.authority.file),
            synapse.start([halyard.name, other.name], world.authority),
            other.start([halyard.name, synapse.name], world.authority),
        )
        for mended, first, third in (
            (rename_crosses_a_kick, synapse, halyard),
            (one_fetch_fails_behind_a_join, halyard, synapse),
            (one_fetch_fails_behind_an_answer, halyard, synapse),
        ):
            ann, bob = await User.register(first, "ann"), await User.register(other, "bob")
            await mended(ann, bob, third, world)
            print(f"ok     {mended.__name__} parts nobody")
        for crossing in (
            message_crosses_a_stay,
            change_crosses_a_closing,
            message_follows_a_signed_invite,
        ):
            for first in (halyard, synapse):
                ann, bob = await User.register(first, "ann"), await User.register(other, "bob")
                assert await crossing(ann, bob, world), f"{crossing.__name__} is mended for {first}"
            print(f"ok     {crossing.__name__} parts two Synapses too")
        for fault in (
            one_fetch_fails,
            last_member_leaves_during_a_fetch,
            join_reaches_the_closer_last,
            message_is_fetched_from_a_later_joiner,
        ):
            for first, third in permutations((halyard, synapse)):
                ann, bob = await User.register(first, "ann"), await User.register(other, "bob")
                assert await fault(ann, bob, third, world), (
                    f"{fault.__name__} is mended for {first}"
                )
            print(f"ok     {fault.__name__} parts two Synapses too")


asyncio.run(main())

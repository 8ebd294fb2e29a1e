# The host of a rejoin can add a member

Found by a model's review of [what peers are trusted with](../../a-dishonest-peer.md#finding-8). It is open.

## How it shows

A room was public, and is closed. We leave, and rejoin through a server whose state has a join that rests on the old join rules.
`tests/known_issues/sync/host_of_rejoin_adds_a_member.py` shows it.

## Why there is no fix

We saw nothing while we were away, and honest history can give such a state. A user joins and changes his name in a split, the other side
closes the room, and resolution [keeps him on every server](a-knock-cites-the-start.md#what-cannot-be-fixed). If we left him out, we
would reject his events and our users would not encrypt for him, for good. Leaving out only a join without a change of name would cost the liar
one more event. The host is a member, and could pass on all that the added user reads.

The messages that we held are sealed against him. If the user who rejoins closed the room, and may kick, [he is kicked](a-backdated-joiner-reads-new-messages.md).

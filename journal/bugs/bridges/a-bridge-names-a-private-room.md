# A bridge let itself into a private room by an alias

Found by the model-run test of clients.

## How it showed

A bridge that had never joined a private room, and was banned from it, put an alias on it. It was then sent every message, and nothing showed in the room.

## Cause

A bridge could name any room, and any alias in its namespaces made it follow the room. The room's creator was stored as the alias's maker.

## Fix

A bridge needs a joined user to make an alias. That alone would let it read on after a kick, and would leave the stored aliases in force. So `store/bridges/src/sight.rs`
decides at each commit what an alias shows: all of a room that is public or publishes the alias, and otherwise what the member who made it sees. A ban of the bot ends both.

An alias that 0.4.0 stored in the creator's name cannot be told from one that the creator made. So only makers that were noted in format 6 count.
An upgrade of a room keeps the first maker, since the one who upgrades has not chosen the alias.

## Cost

A bridge that follows a private room only by an older, unpublished alias stops hearing of it. For a bridge with a namespace of aliases, each commit of a room that
it follows takes one more scan, and up to four lookups of state if the room has such an alias. That was not measured. Three values gain a field in format 6.

## Test

`a_bridges_own_alias_does_not_let_it_into_a_private_room` in `crates/halyard/tests/scenarios/bridges/privacy.rs`, and the finder's script.

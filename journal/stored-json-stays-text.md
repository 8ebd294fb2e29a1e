# Stored JSON stays text

## The problem

Six faults had one root, and three had another. The doors admit valid JSON that `serde_json` cannot parse: half of a surrogate pair, and a
number just above the greatest float that it computes. Readers parsed it again, and then panicked in `json!` or went on with a default. And a
`Value` of `[{"":0},...]` takes about 90 times its text, so 1 MB of a user's data, held once for each pusher or entry, ended a node.

## Options

| Option | Why not |
|---|---|
| Refuse it at the doors | It is stored already. Synapse accepts those events in rooms of versions 1 to 5, so refusing one parts us from the room |
| Mend it when it is stored | Events are signed, and clients must get what was sent |
| `serde_json`'s `float_roundtrip` | It would answer only for the number |
| Read one raw field at each of some hundred places | The next reader would use `parse` again |
| Contain every request's handler | Handlers change the worker's cache, whose locks are not poisoned. See [the first panics](bugs/cluster/any-panic-aborts.md) |
| Ban `json!` with clippy | It has 300 harmless uses in the server |

## The choice

- `Json::parse` is the one place that every reader passes. If the library refuses the text, it parses a copy in which each such piece is the
  nearest thing that parses. It reads that copy as a stream, so callers keep their lifetimes. Doors and checks of signatures use `parse_strictly`.
- `Json::get` gives a `Part`, which borrows the text and allocates nothing. All that reads account data uses it, since that has up to 1 MiB.
  An event has 64 KiB, so a tree of one that is dropped at once stays allowed. Lists of them are not.
- `object!`, `Json::object` and `Json::with` write JSON without parsing what they embed. A test of the source refuses a function that has both
  `json!` and raw JSON. It cannot see a raw field of a struct from another file, so a seeded script sends odd JSON through the readers too.
- The endpoints of push rules still need `ruma`'s tree, and are charged for it before they parse.

The script found one more place after the search by eye had ended: an event with an edit or a thread was served as `null` with its bundle.

## What it costs

A parse that fails takes one more pass over its text. Each type that is parsed is compiled for two readers. Neither was measured.

# Parameters without effect

Each that we accepted and passed over was read against the spec.

| Parameter | The spec | Verdict |
|---|---|---|
| `txnId` | Binds only the sender | [Not needed](../docs/federation-design.md#parameters-without-effect) |
| `omit_members` | Members *may* be omitted | The same |
| `timeout_ms` | For a file that is still being uploaded | The same |
| `animated=false` | The thumbnail *must not* be animated | We broke it. Past the largest size we went by the file's declared type, and gave an APNG that was sent as `image/png`. Now its first bytes decide |
| A filter's `state.limit` | "The maximum number of events to return", inherited from the filter of all events | Ignored, although the spec does not say that a server may |

## Why `state.limit` is ignored

A timeline that is cut off says `limited`, and has a token to go on from. State has neither, and the spec names no order in which to cut it. A client would lose members or the room's encryption, and never learn of it.

That would not only hit those who mean it. The default filter of the Go library `gomatrix` sets a limit of 20 on every part, state included. Synapse applies no limit
to state, so such programs work there.

# Real clients are tested across two clusters that fork a room

**Problem.** To show that a member who joined on a side branch can decrypt, that member must be a real client, and so
needs a real homeserver. Our simulated remote servers can fork a room any way we like, but have no client API.

| Option | Verdict |
|---|---|
| Make the member local | A local join cites every tip, so it is no side branch |
| Lend a simulated user the keys of a real client, and ferry its to-device messages by hand | The test would do the work that it is meant to check |
| **Run two Halyard clusters, with a proxy between them that holds transactions back** | Chosen |

While the proxy holds, whatever both sides do forks the room, and key queries still pass. It holds requests rather
than refusing them, so the senders don't back off and the test needs no sleep. This also runs both directions of our
federation of keys. Its weakness is that both ends are ours: a mistake that both make would pass. The unencrypted
scenario uses the simulated server, which shares no code with us.

Each client is a small driver that answers JSON lines, so each scenario is written once for three libraries.

**Can the tests fail?** They all passed at their first full run, so we broke the server on purpose, in two ways at once.
With tombstones that said `join`, both scenarios about deleted members failed for matrix-nio and matrix-js-sdk. With
`device_lists` left out, the undone ban failed for both: the new device could not decrypt. The side-branch join still
passed, as expected, since clients query a first-time member's keys anyway.

**What they found.**

- matrix-nio sends `POST /join` with no body at all, and we answered `M_NOT_JSON`. An empty body now reads as `{}`.
  None of our own test clients did that.
- The spec's schemas showed that `/devices` wrote `null` for a missing name and address, because ruma's type does.
  That was the only violation among all the endpoints.
- On two cores the undone ban failed once with matrix-js-sdk, and the cause was in the client. Its log showed that our
  sync had made it query the returning member's keys, and that it encrypted the next message before the answer, which
  took 85 ms and listed the new device. It doesn't wait for a query about a user whose other devices it knows. No
  server can close that window, so the driver lets the library finish its queued requests before it sends, as the
  matrix-nio driver already did. The test still fails when `device_lists` is left out.

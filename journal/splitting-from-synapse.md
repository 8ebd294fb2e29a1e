# Splitting from Synapse

## The problem

Our simulator shares our reading of the spec. Only other software can show that the reading is right.

## How the test is built

Each server is named `127.0.0.1:PORT` after the TLS proxy in front of it, so no name needs DNS. Synapse's
`ip_range_whitelist` does not apply to IP literals, which failed our first run. Its blocklist is now every address but
that one.

Synapse's retries are turned off, so after a cut it sends only each room's newest events. That is the harder case for
us: every split goes through `get_missing_events`.

One user on each side keeps full power on every branch. After healing they speak in turn, twice, before states are
compared. Comparing earlier would be wrong: each side soft-fails some of the other's events, and those count towards its
state only once a later event cites them.

A seed fixes the attempted changes, but not timestamps or event ids, so a rerun can resolve ties differently.

## Results

We expected disagreements over resolution, and found none: 100 seeds, 200 rooms over versions 10 to 12, 5,777 changes
made while split, and 1,856 decryptions. The 66 handshake stories passed as soon as Synapse could reach us.

What did differ was the clients' view. matrix-nio on Halyard had the right members from sync alone in all 400 checks
(one before and one after each room's split). On Synapse it had the wrong members in 96, although Synapse's own state was
right. The test has that client refetch the members, since otherwise it would encrypt to the wrong devices through no
fault of ours.

Two servers never showed the one fetching bug that we had, because it needs wide merges. The mesh of 40 did: see
[fetching-a-branch.md](fetching-a-branch.md).

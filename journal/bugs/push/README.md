# Bugs: push

| Bug | Found by | Today |
|---|---|---|
| [An event that is dated a day back is never pushed](a-slow-clock-drops-pushes.md) | Model-run test of recorded requests | Fixed by [counting pauses](../../badges-and-giving-up.md) |
| [A new pusher got nothing while one link was broken](a-broken-link-hides-a-new-pusher.md) | Model-run test of recorded requests | Fixed |
| [One push that always failed blocked its pusher for good](a-failing-push-blocks-its-pusher.md) | Model-run test of clients | Fixed |
| [A push that waited was judged by the room as it was later](a-push-is-judged-by-later-members.md) | Model-run test of clients | Fixed |
| [One quiet room on a dead partition stopped all of a user's pushes](a-quiet-dead-room-stops-pushes.md) | Model-run test of clients | Fixed |
| [Four accounts with slow rules held up the push of a long message](few-slow-accounts-hold-up-a-push.md) | Model-run test of the fixes to the graph | Fixed |
| [A locked account still got pushes](locked-account-gets-pushes.md) | Model's reading of the code | Fixed |
| [One stored push rule aborted every sync node in turn](long-push-pattern.md) | Model-run test of accounts | Fixed |
| [After a forced recovery new messages were not pushed](no-push-after-forcing.md) | Model-run test of the operator's tools | Fixed |
| [A push told a banned user the room's later name](push-tells-later-state.md) | Model-run test of clients and connectors | Fixed |
| [A hung gateway, slow rules or a dead partition held up other people's pushes](pushers-wait-for-each-other.md) | Model-run test of accounts | Fixed |
| [A retried push had text that was redacted meanwhile](redacted-text-is-pushed.md) | Model-run test of accounts | Fixed |
| [The pusher of an account in 3,000 rooms fell minutes behind](a-busy-pusher-falls-behind.md) | Tern, lived in, on 120 cores | Fixed for many rooms. One busy room is a known issue |
| [A purged message was pushed](a-purged-message-was-pushed.md) | Model-run test of connectors | Fixed |
| [A pusher that got 429 was set](a-refused-pusher-was-set.md) | Model-run test of overload | Fixed |
| [A waiting push ignored new settings](a-waiting-push-ignored-new-settings.md) | Model-run test of clients | Fixed |
| [The badge stayed after a room was muted](the-badge-stayed-after-muting.md) | Model-run test of connectors | Fixed |
| [After a day of a gateway's failures, every push was dropped](a-long-outage-drops-pushes.md) | Model's reading of the manual | Fixed |
| [A new pusher, and a lower badge, waited up to ten minutes](two-pauses-were-too-long.md) | Model-run test of clients | Fixed |
| [A pusher that was set again waited out its pause](a-pusher-that-is-set-again-waited.md) | Independent test of clients and connectors | Fixed |
| [Counts that a gateway refused were sent again](refused-counts-were-sent-again.md) | Independent test of clients and connectors | Fixed |
| [A large tweak took all of a node's memory](a-large-tweak-takes-all-memory.md) | Model-run test of odd and oversized input | Fixed |
| [A late save took a pusher off its mark](a-late-save-takes-a-pusher-off-its-mark.md) | Model-run test of bridges and pushes | Fixed |
| [A list of notifications took all of a node's memory](a-list-of-notifications-takes-all-memory.md) | Model-run test of odd and oversized input | Fixed |
| [A long number stopped every sync node](a-long-number-stops-every-sync-node.md) | Model-run test of odd and oversized input | Fixed |
| [A waiting push had a redacted name](a-waiting-push-has-a-redacted-name.md) | Model-run test of bridges and pushes | Fixed |
| [An old outage gave a new push up](an-old-outage-gives-a-push-up.md) | Model-run test of weeks of running | Fixed |
| [A silenced event counted as unread](a-silenced-event-counted-as-unread.md) | Model-run test of connectors | Fixed |
| [A dead partition's pushers took every place](a-dead-partitions-pushers-took-every-place.md) | Model-run test of pushes | Fixed |
| [A badge lost a missed call](a-badge-lost-a-missed-call.md) | Model-run test of reading | Fixed |
| [Hung calls held a gateway's places](hung-calls-held-a-gateways-places.md) | Model-run test of pushes | Fixed |

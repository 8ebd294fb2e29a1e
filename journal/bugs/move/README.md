# Bugs: move

| Bug | Found by | Today |
|---|---|---|
| [A backfill between two passes let a kicked user read on](a-backfill-opens-a-room-to-the-kicked.md) | Model-run test of rehearsals and federated moves | Fixed |
| [A ban gave back a forgotten room](a-ban-brings-back-a-forgotten-room.md) | Model-run test of the move | Fixed |
| [After a failed last pass, a deleted registration token made an account](a-failed-last-pass-keeps-what-is-revoked.md) | Model-run test of the move | Fixed |
| [A sign-on link that Synapse had removed opened an account](a-removed-link-opens-an-account.md) | Model-run test of the move | Fixed |
| [A restore between two passes lost all one-time keys](a-restore-between-passes-loses-keys.md) | Model-run test of the operator's tools | Fixed |
| [A send that was repeated across the move made two events](a-send-is-doubled-across-the-move.md) | Model-run test of the move | Fixed |
| [A session that had run out on Synapse was refreshed](an-ended-session-is-refreshed.md) | Model-run test of the move | Fixed |
| [An erasure between two passes hid nothing](an-erasure-between-passes-hides-nothing.md) | Model-run test of the move | Fixed |
| [A kick that Synapse had not sent was never sent](an-owed-kick-is-not-sent.md) | Model-run test of rehearsals and federated moves | Fixed |
| [An old name with capitals no longer matched its lower case](capitals-are-not-folded.md) | Model-run test of the operator's tools | Fixed |
| [Messages that Synapse had hidden without a redaction were served](hidden-messages-come-back.md) | Model-run test of the operator's tools | Fixed |
| [Moved one-time keys were not given out oldest first](one-time-keys-lose-their-order.md) | Model-run test of rehearsals and federated moves | Fixed |
| [A message that Synapse had redacted and purged was served whole](purged-text-comes-back.md) | Model-run test of the move | Fixed |
| [Paging from Synapse's token skipped events](synapses-token-skips-history.md) | Model-run test of rehearsals and federated moves | Fixed |
| [The last pass ended a move while Synapse ran](the-last-pass-ends-beside-synapse.md) | Model-run test of the move | Fixed |
| [The next pass forgot an account's damage](the-next-pass-forgets-damage.md) | Model-run test of the operator's tools | Fixed |
| [A token that a bridge got on Synapse was an admin's](a-bridges-token-stayed-an-admins.md) | Model-run reading of an earlier fix | Fixed, with a rest |
| [The way back to Synapse revived ended logins and used keys](the-way-back-revives-logins.md) | Model-run reading of the guide | Fixed |
| [After a move, anyone could register the name of a bridge's own user](a-bridges-name-was-free.md) | Model-run test of the move | Fixed |
| [A split during the last pass kept rooms and files that Synapse had deleted](a-split-kept-what-synapse-deleted.md) | Model-run test of the operator's tools | Fixed |
| [The last pass deactivated a bridge's own user](a-last-pass-deactivated-a-bridges-user.md) | Model-run test of the latest fixes | Fixed |
| [A dry run through a pooler stopped Synapse's writes](a-dry-run-stopped-synapses-writes.md) | Model-run test of outside programs | Fixed |
| [A registration token that Synapse refused came along](a-refused-registration-token-came-along.md) | Model-run test of outside programs | Fixed |
| [After a restore in a move, a logout at Synapse was never brought](a-restore-hid-a-later-logout.md) | Model-run test of the operator's tools | Fixed |
| [A move brought what Matrix Authentication Service had ended](the-service-had-ended-what-came-along.md) | Model-run test of outside programs | Fixed |
| [A last pass missed a Synapse behind a pooler](a-last-pass-missed-a-young-pooler.md) | Model-run test of the fixes to moves | Fixed |

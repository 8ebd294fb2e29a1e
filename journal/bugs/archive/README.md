# Bugs: archive

| Bug | Found by | Today |
|---|---|---|
| [An archive that had filled its disk stayed full](a-full-archive-never-expires.md) | Model-run test of the operator's tools | Fixed |
| [An archive that was moved under a running cluster could not be restored](a-moved-archive-cannot-be-restored.md) | Model-run test of rehearsals | Fixed |
| [A proxy's 404 passed for a missing file](a-proxys-404-is-a-missing-file.md) | Model-run test of rehearsals | Fixed |
| [A rehearsal spoke for real users, and deleted real files](a-rehearsal-acts-as-the-server.md) | Model-run test of rehearsals | Fixed |
| [A rehearsal took over the archive while the server was down](a-rehearsal-takes-over-the-archive.md) | Model-run test of restores | Fixed |
| [A running copy of the data wrote to the archive too](a-running-copy-shares-the-archive.md) | Model-run test of rehearsals | Fixed |
| [After a slow clock, a restore to a time gave a later moment](a-slow-clock-hides-earlier-moments.md) | Model-run test of the operator's tools | Fixed |
| [Over a slow link, no base was written or restored](a-slow-link-never-restores.md) | Model-run test of the operator's tools | Fixed |
| [A return to a snapshot went unnoticed, though the archive knew better](a-snapshot-overwrites-the-latest-moment.md) | Model-run review | Fixed |
| [A wrong clock expired moments early](a-wrong-clock-expires-the-archive.md) | Model-run review | Fixed |
| [An empty mount point got a new archive](an-unmounted-archive-is-begun-again.md) | Model-run test of rehearsals | Fixed |
| [A damaged label, claim or last cut stopped every restore, or the archive](one-damaged-object-stops-everything.md) | Model-run tests of the operator's tools and of rehearsals | Fixed |
| [The latest moment could be of a history that was given up](the-latest-moment-was-given-up.md) | Reading the manual | Fixed |
| [A server that was cut off from its archive was taken for the rehearsal](the-server-is-taken-for-the-rehearsal.md) | Model-run test of rehearsals | Fixed |
| [A copy of three nodes joined the real cluster](a-copy-joins-the-real-cluster.md) | Model-run test of rehearsals | Fixed |
| [An old snapshot at another address took the archive](a-snapshot-elsewhere-takes-the-archive.md) | Model-run test of rehearsals | Fixed |
| [On loopback, a trial on the data of 0.4.0 acted as the server](an-old-backup-on-loopback-is-no-rehearsal.md) | Model-run test of rehearsals | Fixed |
| [Forcing a rehearsal stopped a real node](forcing-a-rehearsal-stops-a-real-node.md) | Model-run test of rehearsals | Fixed |
| [A backup from the watch was restored in place as a rehearsal](a-backup-in-the-watch-is-a-rehearsal.md) | Model-run test of rehearsals | Fixed |
| [A copy that was given the server's addresses never started](a-copy-shuns-its-own-addresses.md) | Model-run test of the operator's tools | Fixed |
| [A rehearsal whose log was emptied and forced became the server](a-forced-rehearsal-becomes-the-server.md) | Model-run test of the operator's tools | Fixed |
| [A pass from Synapse deleted a shared file in a rehearsal](a-rehearsed-pass-deletes-a-file.md) | Model's reading of the code | Fixed |
| [What a restore kept of later times was wrong in eight ways](amendments-went-wrong.md) | Model-run test of that fix | Fixed |
| [An archive that was moved in the upgrade's restart could not be restored](an-upgrade-builds-on-a-torn-archive.md) | Model-run test of the operator's tools | Fixed |
| [Moving nodes in turn stopped the server](moving-in-turn-stops-the-server.md) | Model-run test of the operator's tools | Fixed |
| [Snapshots, and a copy that had partly started, could reach the real cluster](snapshots-join-the-real-cluster.md) | Model-run test of rehearsals | Fixed, with a rest |
| [The archive held messages and password hashes unencrypted](the-archive-was-readable.md) | Model-run reading of the manual | Fixed, with a rest |
| [A replaced secret went on opening the archive](a-replaced-secret-opens-the-archive.md) | Model's reading of the code | Fixed |
| [A restore undid the redactions of a later moderator](a-restore-unredacts-for-a-later-moderator.md) | Model-run test of restores | Fixed |
| [After a restore, a room's shutdown overtook a `redact`](a-shutdown-overtakes-a-repeated-redact.md) | Model-run test of restores | Fixed |
| [A restore cut a running `redact` short](a-restore-cuts-a-redact-short.md) | Model-run test of restores | Fixed |
| [A restore reopened a banned user's invite](a-restore-reopens-an-invite.md) | Model-run test of restores | Fixed |
| [A damaged last cut hid a logout from a restore](a-damaged-cut-hides-a-logout.md) | Model-run test of restores | Fixed |
| [After a restore during a move, no pass removed a device](a-restore-in-a-move-keeps-a-device.md) | Model-run test of restores | Fixed |
| [A bucket that hung stalled the restore of a single backup](a-hanging-bucket-stalls-a-restore.md) | Model-run test of restores | Fixed |
| [A second, nearer restore undid a change of password](a-nearer-restore-undoes-a-password.md) | Model-run test of restores | Fixed |
| [A copy of a stopped node joined the server](a-stopped-nodes-copy-joins.md) | Model-run test of rehearsals | Fixed |
| [While the archive is down, the loss of every disk costs more than 10 s](an-outage-widens-the-loss.md) | Model's reading of the manual | No fix is possible |
| [Release 0.4.0, started first on an amended restore, lost the repeated redactions](the-way-back-lost-repeated-redactions.md) | Model-run test of the operator's tools | Fixed |
| [Chains of restores undo what one restore keeps](chains-of-restores-undo-what-was-kept.md) | Model-run test of the fixes to restores | Fixed |
| [A retired secret keeps 0.4.0 from starting](a-retired-secret-stops-the-way-back.md) | Model-run test of the fixes to the archive | Fixed |
| [After a forcing, a restore undid logouts](a-restore-after-a-forcing-undoes-a-logout.md) | Model's reading of the fixes to restores | Fixed |
| [A nearer restore misread what was done after the first](a-nearer-restore-misread-the-first.md) | Model-run test of the operator's tools | Fixed |
| [The leave that a restore repeats undid a later join](a-repeated-leave-undid-a-join.md) | Model-run test of recorded requests | Fixed |
| [The status did not say why expiry waits](the-status-hid-why-expiry-waits.md) | Model's reading of the manual | Fixed |
| [A history that was given up amended a restore](a-given-up-history-amends-a-restore.md) | Model-run test of restores | Fixed |
| [Two repeated orders redacted too much](repeated-orders-redact-too-much.md) | Model-run test of restores | Fixed |
| [A later slice that was cut short stopped a restore](a-short-slice-stops-a-restore.md) | Model-run test of restores | Fixed |
| [Stores amended a restore differently](stores-amended-a-restore-differently.md) | Model-run test of the fixes to restores | Fixed |
| [Longer chains of restores and forcings undid logouts](longer-chains-undid-logouts.md) | Model-run test of the fixes to restores | [Fixed](../../one-rule-for-restores.md) |
| [A chain of restores deletes a device](a-chain-of-restores-deletes-a-device.md) | Model-run test of the fixes to restores | [Fixed](../../one-rule-for-restores.md) |
| [A nearer restore brought back a removed bridge](a-restore-brought-back-a-bridge.md) | Independent test of the last fixes | Fixed |
| [A restore gives a narrowed bridge its users back](a-restore-widens-a-bridge.md) | Independent test of the last fixes | Fixed |
| [A room that a restore had lost was taken to exist](a-lost-room-was-taken-to-exist.md) | Model-run tests of the operator's tools and of everyday use | Fixed |
| [A restore to a nearer point threw members out](a-nearer-restore-threw-members-out.md) | Model-run test of the operator's tools | Fixed |
| [A rehearsal's takeover undid later logouts](a-rehearsals-takeover-undid-logouts.md) | Model-run test of the operator's tools | Fixed |
| [A restore left a dehydrated device without a key, or brought back an old one](a-restore-broke-dehydrated-devices.md) | Model-run tests of the operator's tools and of everyday use | Fixed |
| [A restore overlooked what the archive knew](a-restore-overlooked-the-archive.md) | Model-run test of the operator's tools | Fixed |
| [Draining a third log node stopped the archive](a-drain-stopped-the-archive.md) | Model-run test of the operator's tools | Fixed |
| [The archive stopped if only the log's leader could not reach it](a-leader-without-the-bucket.md) | Model-run test of the operator's tools | Fixed |
| [A moved cluster became a rehearsal if its log restarted](a-move-became-a-rehearsal.md) | Model-run test of the operator's tools | Fixed |
| [A rehearsal with some real addresses joined the server](a-rehearsal-with-real-addresses-joined.md) | Model-run test of the operator's tools | Fixed |
| [A restore heard only one of two archives](a-restore-heard-one-of-two-archives.md) | Model-run test of the fixes to restores | Fixed |
| [A restore only warned where it undid logouts](a-restore-only-warned-of-lost-logouts.md) | A model-run reading of the open issues | Fixed |
| [A takeover still undid logouts](a-takeover-still-undid-logouts.md) | Model-run test of the fixes to restores | Fixed |
| [Expiry made a healthy archive refuse an old backup](expiry-blocked-an-old-backup.md) | Model-run test of the operator's tools | Fixed |
| [Element could not scroll back after a restore](paging-failed-after-a-restore.md) | Model-run test of clients | Fixed |
| [The way back from a finalize left the cluster isolated](the-way-back-left-the-archive-stopped.md) | Model-run test of the operator's tools | Fixed |
| [A displaced cluster took over unchecked](a-displaced-cluster-took-over-unchecked.md) | Model-run test of the operator's tools | Fixed |
| [A new archive without full copies hid the old one's logouts](a-new-archive-hid-the-old-ones-logouts.md) | Model-run test of the operator's tools | Fixed |
| [A rehearsal's store joined a server that was restored from the same backup](a-rehearsal-joined-a-restored-server.md) | Model-run test of the operator's tools | Fixed |
| [A restore claimed logouts that it lacked](a-restore-claimed-logouts-that-it-lacked.md) | Model-run test of the operator's tools | Fixed |
| [A restore took rows that anyone could have written](a-restore-took-forged-rows.md) | A model-run reading of the manual | Fixed |
| [A takeover beside an empty mount point undid logouts](a-takeover-beside-an-empty-mount.md) | Model-run test of the operator's tools | Fixed |
| [An archive that no store reached seemed complete](an-archive-without-stores-seemed-complete.md) | Model-run test of the operator's tools | Fixed |
| [A restore took an old departure for a later one](an-old-departure-was-taken-for-a-later-one.md) | Random test of restores | Fixed |
| [One damaged object cost a restore every later logout](one-damaged-object-cost-every-logout.md) | A model-run reading of the journal | Fixed |
| [A restore took the configured archive for a stranger's](the-configured-archive-was-taken-for-a-strangers.md) | A model-run random test of restores and moves of the archive | Fixed |
| [Two failures hid the logouts between them](two-failures-hid-archived-logouts.md) | A model-run test of the [rule for witnesses](../../what-a-witness-knows.md) | Fixed |

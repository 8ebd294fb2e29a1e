# Bugs: accounts

| Bug | Found by | Today |
|---|---|---|
| [An import skips or renames an odd name, and exits with 0](an-import-changes-odd-names.md) | Model-run test of the operator's tools | Fixed by [not guessing](../../imports-that-do-not-guess.md) |
| [A restore undoes later logouts and password changes](a-restore-undoes-a-logout.md) | Model-run test of the operator's tools | Fixed, with a rest |
| [A repeated import gives the tokens of devices that are in use](import-gives-a-live-token.md) | Model-run reading of the journal and the docs | Fixed by [not guessing](../../imports-that-do-not-guess.md) |
| [A stranger could register a lost account's name, and have its rooms](a-lost-name-is-free.md) | Model-run test of the operator's tools | Fixed, with a rest |
| [A restore gave out one-time keys a second time](a-restore-hands-out-a-key-twice.md) | Model-run test of the operator's tools | Fixed by [one record](../../one-record-of-lost-history.md) |
| [After a move from Synapse, a stranger could take a locked user's rooms](a-locked-name-is-free-after-synapse.md) | Model-run test of the operator's tools | Fixed |
| [A client could not delete its name or avatar](a-profile-field-cannot-be-deleted.md) | Model-run test of clients | Fixed |
| [A restore gave a key backup's version out again](a-restore-gives-a-backup-version-again.md) | Model-run test of the operator's tools | Fixed |
| [A disk that went back gave a key backup's version out again](a-rollback-gives-a-backup-version-again.md) | Model-run test of clients | Fixed |
| [A change of profile that was given up on replaced a later name for one room](a-stalled-profile-replaced-a-rooms-name.md) | Model-run test of recorded requests | Fixed |
| [An import skipped names that look like a rule or a comment](an-import-skipped-odd-names.md) | Model-run test of operations | Fixed |
| [Deleting a key backup took memory without bound](deleting-a-backup-in-one-commit.md) | Model's reading of the code | Fixed |
| [A stranger's guesses kept a user from logging in](guesses-keep-a-user-out.md) | Model-run reading of the journal and the docs | Fixed |
| [An import dropped the accounts above a header, and exited with 0](import-drops-accounts-above-a-header.md) | Model-run test of the operator's tools | Fixed |
| [A registration that got 503 on a token's last use could not be retried](last-token-use-is-lost.md) | Model-run test of accounts | Fixed |
| [An abandoned upload of one-time keys landed after the device's new identity](late-one-time-keys.md) | Model-run test of recorded requests | Fixed |
| [A late retry of a to-device message was delivered twice](late-to-device-retry.md) | Model-run reading of the journal and the docs | Fixed |
| [Leaving a huge encrypted room blocked the leaver's poll](leaving-a-huge-encrypted-room-blocked-the-poll.md) | Model-run test of scale | Fixed |
| [A login without a `type` aborted the sync node](login-without-a-type.md) | Model-run test of stress | Fixed |
| [matrix-nio could neither list nor delete devices](nio-could-not-manage-devices.md) | Model-run test of clients | Fixed |
| [One oversized to-device message from another server dropped those sent with it](one-bad-to-device-message-dropped-its-neighbours.md) | Model-run test of clients, by reading | Fixed |
| [A one-time key went out twice once its name had been reused](one-time-key-twice.md) | Model-run test of clients and connectors | Fixed |
| [A refused import of a room barred its key, and bad ones were taken](refused-import-bars-its-key.md) | Model-run test of the operator's tools | Fixed |
| [One device's id made every query for its user's keys fail](reserved-device-id.md) | Model-run test of clients and connectors | Fixed |
| [One upload of signatures held up everyone who shared a key with its account](signatures-times-devices.md) | Model-run test of clients and connectors | Fixed |
| [A signature on a former master key erased the one on the current key](stale-signature.md) | Model-run test of accounts | Fixed |
| [To-device messages and receipts for another server were dropped](to-device-messages-for-a-peer-are-dropped.md) | Model-run test of recorded requests | Fixed |
| [A deleted device's transaction ids swallowed its successor's messages](transaction-ids-outlive-a-device.md) | Model-run test of accounts | Fixed |
| [A delayed profile change was said to land over the next one](a-late-profile-change.md) | Model's reading of the docs | Ruled out |
| [A backup held registration tokens in the clear](a-backup-held-registration-tokens.md) | Model-run reading of the docs | Fixed, with a rest |
| [A token that a bridge got for a user became an admin's](a-bridges-token-became-an-admins.md) | Model-run test of the operator's tools | Fixed, with a rest |
| [A code outlived what was remembered of it](a-code-outlived-its-memory.md) | Model-run test of sign-on | Fixed |
| [A confirmation for one request allowed any other](a-confirmation-opened-another-request.md) | Model-run test of clients and sign-on | Fixed |
| [What a deactivation did depended on who asked for it](a-deactivation-depended-on-its-caller.md) | Model-run tests of the admin API | Fixed |
| [A bridge or a directory's entry got somebody else's account by its name](a-name-gave-somebody-elses-account.md) | Model-run reading of the docs | Fixed |
| [A new password on the account page ended no session](a-new-password-ended-no-session.md) | Model-run test of sign-on | Fixed |
| [A provider opened a closed registration](a-provider-opened-registration.md) | Model-run reading of the docs | Fixed, with a rest |
| [A provider's new key was refused, and its old login believed](a-providers-new-key-and-old-login.md) | Model-run test of sign-on | Fixed |
| [A reset password outlived its entry in the directory](a-reset-outlived-the-directory.md) | Model-run test of sign-on | Fixed |
| [An admin's abandoned reset replaced a later password](an-admins-request-landed-late.md) | Model-run test of the admin API | Fixed |
| [An expired token read on through its parked poll](an-expired-token-read-on.md) | Model-run test of the admin API and sign-on | Fixed |
| [A secret that had been replaced still gave valid tokens](an-old-secret-gave-tokens.md) | Model-run test of the operator's tools | Fixed |
| [An unknown heading became an account](an-unknown-heading-became-an-account.md) | Model-run reading of the journal | Fixed, with a rest |
| [One newcomer took any number of names](one-newcomer-took-many-names.md) | Model-run test of sign-on | Fixed |
| [A "Sign out" that was given up on deleted a later login](the-account-page-wrote-late.md) | Model-run test of sign-on | Fixed |
| [The sign-in page waited for any partition that was down](the-sign-in-page-waited.md) | Model-run test of sign-on | Fixed, with a rest |
| [The signing key alone opened every account](the-signing-key-opened-every-account.md) | Model-run reading of the journal | Fixed |
| [A redaction at a stalled worker skipped a room](a-late-redaction-skipped-a-room.md) | Model-run test of the fix that caused it | Fixed |
| [Removing a bridge gave its old token an admin's rights](a-removed-bridges-token-became-an-admins.md) | Model-run test of the fix before | Fixed, with a rest |
| [After an upgrade a provider still opened a closed registration](an-upgraded-provider-let-anyone-in.md) | Model-run test of the fix before | Fixed |
| [A bridge's logins outlived it](a-bridges-logins-outlived-it.md) | Model's reading | Fixed, with a rest |
| [An account over its quota could not delete](a-full-account-could-not-delete.md) | Model-run test of clients | Fixed |
| [A removal at the provider ended no session](a-removal-ended-no-session.md) | Model-run reading of the docs | Fixed, with a rest |
| [A retried registration found its name taken](a-retried-registration-found-its-name-taken.md) | Model-run reading of loosened tests | Fixed, with a rest |
| [A stolen token's delayed events outlived it](a-stolen-tokens-delayed-events-outlived-it.md) | Model-run reading of the docs | Fixed |
| [An odd claim refused every login](an-odd-claim-refused-every-login.md) | Model-run test of clients | Fixed |
| [An old access token opened its session](an-old-token-opened-its-session.md) | Model-run reading of the docs | Fixed, with a rest |
| [One account filled the disks](one-account-filled-the-disks.md) | Model-run test of clients | Fixed, with a rest |
| [One client took all of a proxy's connections](one-client-took-a-proxys-connections.md) | Model-run reading of the docs | Fixed, with a rest |
| [Two ways round the quota](two-ways-round-the-quota.md) | Model-run test of the fixes to quotas | Fixed, with a rest |
| [The admin API took what it should refuse](the-admin-api-took-too-much.md) | Model-run test of clients | Fixed |
| [A removal missed people who had no session](a-removal-missed-people-without-a-session.md) | Model-run test of clients and connectors | Fixed |
| [The page that chooses a name logged a removed person in](the-name-page-logged-a-removed-person-in.md) | Model-run test of clients and connectors | Fixed |
| [A partition that failed during one inquiry stopped all removals](a-dead-partition-stopped-all-removals.md) | Model-run test of clients and connectors | Fixed |
| [A restart or a slow provider signed users out](a-dropped-answer-signed-users-out.md) | Model-run test of clients and connectors | In part |
| [A declined scope signed a user's other devices out](a-declined-scope-signed-other-devices-out.md) | Model-run test of clients and connectors | Fixed |
| [A provider that refuses `offline_access` late stopped logins](a-refused-offline-code-stopped-logins.md) | Model-run test of clients and connectors | Fixed |
| [A device's code ended five minutes after it was allowed](an-allowed-device-code-ended-early.md) | Model-run test of clients and connectors | Fixed |
| [A newcomer was told that her own name was taken](a-newcomers-own-name-was-taken.md) | Model-run test of recorded requests | Fixed |
| [An abandoned refresh ended the token that its retry had got](an-abandoned-refresh-ended-the-newer-token.md) | Model-run test of recorded requests | Fixed |
| [Two faults of the fixes to sign-on](two-faults-of-the-fixes-to-sign-on.md) | Model-run test of the fixes to sign-on | Fixed |
| [A sign-in that could not be checked answered 200](an-unchecked-sign-in-answered-200.md) | Fault check | Fixed |
| [A merge that undid a kick brought the user back under an old profile](an-undone-kick-brings-back-an-old-name.md) | Model-run test of clients | Fixed |
| [A login without a refresh token outlived a removal](a-login-without-a-token-outlived-a-removal.md) | Independent test of clients and connectors | Fixed |
| [`accounts list` repeated accounts during a split](a-list-repeated-accounts-in-a-split.md) | Independent test of the operator's tools | Fixed |
| [A bridge kept its logins for users that it had lost](a-narrowed-bridge-kept-its-logins.md) | Model-run reading of an earlier fix | Fixed |
| [By default, a disabled person stayed logged in](a-disabled-person-stayed-logged-in.md) | Model-run test of accounts | Fixed |
| [A secret that had been replaced still opened sessions](a-leaked-secret-kept-its-tokens.md) | Model-run test of accounts | Fixed |
| [A login by email address had rules of its own](a-login-by-address-had-its-own-rules.md) | Model-run tests of accounts and of outside programs | Fixed |
| [A repeated name in `m.direct` came back](a-repeated-name-in-direct-chats-comes-back.md) | Model-run test of the fixes for stored JSON | Fixed |
| [A retried dehydration gave a key out twice](a-retried-dehydration-gave-a-key-out-twice.md) | Model-run test of accounts | Fixed |
| [A spent reset link worked again on a copy of the data](a-spent-link-worked-on-a-copy.md) | Model-run test of the operator's tools | Fixed |
| [A suspended user published text](a-suspended-user-published-text.md) | Model-run test of features | Fixed |
| [An intruder's email address outlived a new password](an-intruders-address-outlived-a-new-password.md) | Model-run tests of accounts and of the operator's tools | Fixed |
| [Half an emoji stopped a sync node](half-an-emoji-stops-a-sync-node.md) | Model-run test of odd and oversized input | Fixed |
| [Half an emoji stopped an export](half-an-emoji-stops-an-export.md) | Model-run test of odd and oversized input | Fixed |
| [One account on a dead partition failed a whole key query](one-dead-account-failed-a-key-query.md) | Model-run test of clients | Fixed |
| [One transaction, or a few joins, filled the disk past every quota](one-request-outgrew-its-quota.md) | Model-run test of limits | Fixed |
| [A bridge or an admin could speak as the server](somebody-spoke-as-the-server.md) | Model-run test of accounts | Fixed |
| [Turning OAuth off stranded its sessions](turning-oauth-off-stranded-its-sessions.md) | Model-run test of a day with real clients | Fixed |
| [An abandoned login made its device after that was deleted](an-abandoned-login-made-a-deleted-device.md) | Model-run test of recorded requests | Fixed |
| [An account that was given back joined no default room](an-account-given-back-joined-no-default-room.md) | Model-run test of clients | Fixed |
| [A limit showed whose an email address is](a-limit-showed-whose-an-address-is.md) | Model-run test of the fixes to access | Fixed |
| [A refused notice undid a leave](a-refused-notice-undid-a-leave.md) | Model-run test of the fixes to access | Fixed |
| [An address that 0.6.0 had stored was no longer found](a-stored-address-was-no-longer-found.md) | Model-run test of the fixes to access | Fixed |
| [An admin could join the sender of notices to any room](an-admin-joined-the-server-to-a-room.md) | Model-run test of the fixes to access | Fixed |
| [The finalize missed an address after a restore](the-finalize-missed-an-address.md) | Model-run test of the fixes to access | Fixed |
| [A missing profile field was called no JSON](a-missing-profile-field-was-called-no-json.md) | Model-run test of outside programs | Fixed |
| [A reset mail was lost or repeated](a-reset-mail-was-lost-or-repeated.md) | Model-run tests of accounts and of outside programs | Fixed |
| [A shut room ended a user's notices](a-shut-room-ended-a-users-notices.md) | Model-run tests of users' reports and of the fixes to access | Fixed |
| [An invite outlived a deactivation](an-invite-outlived-a-deactivation.md) | Model-run test of accounts | Fixed |
| [`whois` and the admin's list of devices were incomplete](whois-and-last-seen-were-incomplete.md) | Model-run test of accounts | Fixed |
| [A store with a fast clock dropped every reset mail](a-fast-store-dropped-reset-mails.md) | Model-run test of the operator's tools | Fixed |
| [One hung connection stopped an address's resets](a-hung-connection-stopped-resets.md) | Model-run test of the operator's tools | Fixed |
| [A key query hid that it had got nothing from a server](a-key-query-hid-that-it-had-nothing.md) | A model-run reading of the journal | Fixed |
| [An email address doubled the guesses at a password](an-address-doubled-the-guesses.md) | Model-run test of accounts | Fixed |
| [The last release did not find an international address](the-last-release-missed-an-international-address.md) | Model-run test of the operator's tools | Fixed |
| [Two errors of Dex signed a user out](two-errors-of-dex-signed-a-user-out.md) | A model-run test of sign-on | Fixed |
| [A skipped password check showed whose an address is](a-skipped-check-showed-whose-an-address-is.md) | A model-run test of the day's fixes | Fixed |
| [An address in an unusual spelling got a second owner](an-unusual-spelling-got-a-second-owner.md) | A model-run test of the fix for [the last release's look-up](the-last-release-missed-an-international-address.md) | Fixed |

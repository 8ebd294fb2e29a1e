# The defaults that could do harm

A model-run reading of the manual of 0.6.0 listed 23 defaults with a warning beside them. Each was read again against today's code and manual. The question was whether it lets someone in, leaks or
loses data when the operator does nothing special.

## Changed

| Default | Now |
|---|---|
| A restore accepted unencrypted objects from any writer | [It refuses them](bugs/archive/a-restore-took-forged-rows.md) |
| LDAP's filter let disabled entries stay, and logins without refresh tokens were never checked | [Disabled entries are read as removed](bugs/accounts/a-disabled-person-stayed-logged-in.md), and [`offline_access` must be set](a-providers-refusal.md#the-setting) |
| `reset-password` kept an intruder's address | [It removes all](bugs/accounts/an-intruders-address-outlived-a-new-password.md) |
| `drop-old` kept tokens that the old secret yields | [It logs them out](bugs/accounts/a-leaked-secret-kept-its-tokens.md) |
| Devices had no `last_seen_ts`, so scripts pruned live ones | [They have one](bugs/accounts/whois-and-last-seen-were-incomplete.md) |
| A rehearsal's takeover undid later logouts | [It is refused](what-a-witness-knows.md) |
| Before the finalize to format 7, denied servers' messages were emptied | This release shares a cluster only from format 7 on |
| Proxies kept abandoned writes alive, and logged tokens | The two files that we ship close those connections, and log no query. Halyard cannot see what another proxy does |

## No server could do better

| Default | Why |
|---|---|
| There is no archive | It protects only on a disk or in a bucket that outlives the cluster, and only the operator can name one. A restore without it says what to repeat |
| A restore at the server's addresses, without an archive, acts as the server | A test there has the same bytes and addresses as the real restore, and nothing to ask |
| A restore at new addresses contacts nobody | That is the safe side of the same doubt. It loses nothing, and the status names the command |
| A restore keeps an intruder's later passwords and devices | They look like the owner's. Dropping all would undo the logouts that locked an earlier intruder out. Later admins are dropped |
| A practice import sends Synapse's unsent events | A copy of the database is the same as the database. Those events were meant to be sent, and a receiver takes each once |
| Returning to Synapse revives sessions without the guide's SQL | Halyard is stopped by then, and must never write to Synapse's database |
| A denied server's state and redactions apply | Dropping them parts us from the room |
| There is no notary | A notary can forge any server's events, so the operator must choose whom to trust |
| Previews reach public addresses that trust the nodes | They are off. Once on, nothing tells such an address from any other public one |
| Retention's first count believes the clock | Imported history has only its dates, and a new server has nothing to hold its clock against. There is no policy by default |
| A purge keeps the text of state events | A merge can make any of them current again. `rooms purge` empties them |

## Not changed, although a server could

None of these lets someone in, leaks or loses data by itself.

| Default | Why it stays |
|---|---|
| A single backup is not encrypted, and has no keys or uploads | Only its owner can read it, as with the data folder that it copies. With the keys in it, a lost backup would give away the server's identity. The archive is the encrypted one |
| A rehearsal adds files to a media store that it shares | It deletes and replaces none |
| A rehearsal sends what was done in it when it takes over | That takes the operator's command, and those writes were acknowledged |
| A purge keeps uploaded files, `set-aside-N/` and `outvoted/` | Other rooms may show the files, and the folders may hold the only copy of acknowledged writes |
| `admin_listen` speaks plain HTTP | A node has none unless its file names one, and `serve` and the template choose loopback |
| One node of a cluster older than 0.6.0 cannot go back after trying this release | The data opens with this release, and loses nothing. A start cannot tell that from the upgrade of a stopped cluster |
| [An unknown heading in a list of names becomes an account](bugs/accounts/an-unknown-heading-became-an-account.md) | It has no password, and only the operator gets its token. Demanding a header would stop every script that imports bare names |

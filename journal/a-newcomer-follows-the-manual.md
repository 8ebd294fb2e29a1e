# A newcomer follows the manual

**Problem.** The manual had been rewritten, but only by those who knew the code. Tests run its procedures as one user, in one
folder, and so cannot meet what an operator meets with the package: a service user, `sudo`, and machines that share no files.

**Method.** A model that had not read the server's code typed what the README and the pages of `docs/` said, with a plain release
build of `5db284ca`. Each of three machines was a network, mount and process namespace on one bridge, with its own `/etc`, `/usr`
and `/var` over Debian 12, and an ordinary user with `sudo`. They had Debian's nginx 1.22 and HAProxy 2.6, and SeaweedFS as the
bucket. **No systemd ran:** a script made the unit's two folders and started the node as its user. The certificate was self-signed,
and no other homeserver took part.

Through the failures and restarts, one user sent about three messages a second through nginx and HAProxy, and afterwards compared
the room's history with what had been acknowledged. That is a light load, so these times say nothing about a busy cluster.

| Step | What happened |
|---|---|
| The demo, a small server behind TLS, its backup, and its restore on another machine | The old token and an uploaded file still worked |
| Growing to three machines | In order 12 s after the last start, and nobody was logged out |
| Each node killed in turn, and two machines unplugged in turn for 6 s | 105 messages were each there once and in order. None was refused, and the slowest took 444 ms |
| A single backup restored on all three | The later account was gone, and `--lost` gave it back |
| The archive turned on node by node, and then one disk wiped | 40 messages, none refused |
| All three killed and wiped 4 s after the last message, and restored from the archive | That message was there |
| A new cluster from the package of 0.5.0, rolled forward, back, forward and finalized | 202 messages, none refused, the slowest in 186 ms. An early `finalize` and a late return to 0.5.0 were both refused, with the reason. Search then found the old messages |

## The stumbles

Nothing was lost and no answer was wrong. The first five ended in an error, and all five came from the package.

| Stumble | Mended by |
|---|---|
| The package had `haproxy.cfg` without the script that it loads, so HAProxy did not start | The package holds `deploy/`'s files under the names that the manual uses |
| "Or: `halyard node --config …`" could read no configuration, and as the service user it had no data directory | The commands for a machine without systemd |
| The restore says to move the data directory away, and the service user cannot then create it | A worked example for the package |
| `sudo halyard admin backup` writes a folder that the service user cannot read, and the error blamed a backup that did not finish. Nor did the page say that every machine needs the folder | The example, and that hint only when the manifest is absent |
| A restore as root, against the page's advice, succeeded, and the node then said `cannot open the data directory: Permission denied: Permission denied`. The guide itself ran `new-address` as root, which worked only by root's umask | The pages name the three commands that need `sudo -u halyard`, and the error names the directory |
| The manual relied on `signing.key.used`, which the package's service may not write | The page says so. The procedure's last step already covers it |
| The small server's backup left out `signing.key.used`, and its folder's name allowed one backup a day | The commands |
| Every restart warned three times that the operator should enlarge a cache, for which there is no setting | The cache is that of the Raft log's files, and 16 MiB is meant. The library's module is silenced below errors |
| From the first new node until the finalize, the status said that the time of the last backup "cannot be read just now" | It says that backups are noted after the finalize |
| "Start node-2 and node-3 with its data" | The plural |
| The self-signed certificate came after the command that needs it, without the command that installs it | The order |
| The guide began with a compiler, and HAProxy's log called sync nodes `workers` | [The release's files](#the-files-of-a-release), and the name `sync_nodes` |

Left as they are: a new or restored data directory logs that its format "was raised from 6 to 7", refusals of `halyard admin` begin
with a Matrix error code, `restore | head` ends with a panic about the closed pipe after its work is done, and the status lists every
partition even when all are in order.

Making `/etc/halyard` writable for the service would bring `signing.key.used` back, but would let a node change its own
configuration. Having `halyard admin` become the data's owner when it runs as root would remove the need for `sudo -u`. Neither was
built, since the unit cannot be tested here and the second changes every restore.

One known issue named a test that had been renamed, so `tests/links.py` now checks those names.

## The files of a release

`deploy/release` gathers one tree with the stripped binary, the manual and the proxies' files, runs the demo from it, and packs that
tree twice, so the tarball and the package cannot differ. It takes a ready binary too, because [the guided
build](a-guided-build.md) takes half an hour.

A static binary was not tried. With musl it would be another build than the one that was measured, and a static glibc still loads
libraries to look up names. The binary needs glibc 2.34, by its symbols' versions.

The command ran with a plain release build. The package and the tarball, each installed on one of the three machines, ran the demo.
So did `cargo install --git` from a `file://` URL, built without optimisation to save time.

A trial of keeping this release's data failed at once, because the kept answers held each event's `unsigned.age`, which is new and
grows. The answers are now written without it.

# `whois` and the admin's list of devices were incomplete

Found by the model-run test of accounts.

## How it showed

`whois` missed a device that only uploaded, answered 200 without what a hung node had seen, and was empty after a rolling restart. The admin API gave no `last_seen_ts`, so a pruning script deleted live devices.

## Cause

Uploads authenticate by themselves. A sync node keeps what it sees in memory for half a day, and errors in asking it were dropped. The admin API had been written before uses were recorded.

## Fix

Uploads are noted. A node that stops hands its notes to the other sync nodes, or to the stores if there is none. `whois` gets 503, with the node's name, while one is silent. One whose process has
ended knows nothing more, and is passed over. Both APIs list devices by one function.

Storing each new address at once would also have outlasted a crash, but costs a commit for every active user after each restart.

## Cost

`whois` is refused while a sync node's machine is silent, until it returns or is removed. A stop can take a second longer.

## Test

`whois_misses_an_uploader.py`, `whois_omits_what_another_node_saw.py` and `admin_api_shows_a_live_device_as_never_seen.py` in `tests/known_issues/fixed/moderation`.

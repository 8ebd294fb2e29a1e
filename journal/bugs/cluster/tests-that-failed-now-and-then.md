# Tests that failed now and then

Found by CI and by loops on a busy machine. In each case the test was wrong.

| Test | Cause | Fix |
|---|---|---|
| `paused_worker_repeats_an_old_transaction.py` hung twice in twenty runs | Its proxy started `ss` through asyncio for each call over a cut link. Python 3.11 hangs for good if the loop ends while a process is being started. Six lines show that. The script itself did not hang in 28 more runs, so this cause is inferred | `ss` runs on a thread |
| `child_never_regains_its_majority.py` | By reading: it gave up if the store that it wanted to kill was the leader. Ten more runs passed | The stores then change parts |
| `store_with_a_hung_disk_stops_every_rebuild.py` failed in 3 of 7 runs | A move that ended just before the disk hung left a replica there that was not listed as ready. The script meant to pass over those, which are a known issue | It passes over a replica there whose move has ended |
| `tests/run record lies` raised a `KeyError` | One lie replaces a message's id, and the judge of search looked the true id up | A search for an unknown message is judged like any other |
| The same missed "sliding skips a message" | The lie took the last message from an answer whose successor was limited. That is no lie, since the gap holds the message | It picks an answer whose successor has no gap |
| `erasure.rs` slept 6 s so that a taking was stored | | It restarts the server until nothing is sent again before a marker |

`an_announcement_is_repeated_until_all_its_rooms_have_been_read` failed once in CI. Its clock started from the real time, and a user is announced anew every 20 minutes. With that moment put into the test's first
seconds it failed in the same way, so it now starts at the beginning of such a period.

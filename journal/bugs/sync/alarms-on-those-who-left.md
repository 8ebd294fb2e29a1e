# 562 alarms on `device_lists.left` were the checker's own

Seen by the model-run test of clients, on 0.4.0.

## How it showed

Through forks, a model client went on tracking users with whom it seemed to share no encrypted room. The run's record was not kept. Its fuzzer of the `e2ee`
extension raised the same alarm again: 238 times in 50 s on 0.4.0, and 111 times on this release.

## Cause

The fuzzer took a room for encrypted only while its state had `m.room.encryption`. Merges delete that event, and such a room
[stays encrypted](deleted-encryption-hid-new-devices.md), as it does in clients.

## Fix

None in the server. With that one rule changed, the fuzzer raised no alarm in two runs on 0.4.0, one of them with the same seed, nor in three on this release with
workers being killed. Together they checked 7,108 users.

## Test

The property test in `crates/sync/worker/tests/sync/model.rs` judges both lists by that rule.

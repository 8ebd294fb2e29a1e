# One transaction, or a few joins, filled the disk past every quota

Found by the model-run test of limits.

## How it showed

One transaction of 2 MB, with to-device messages for all of a user's 1,000 devices, wrote 1.5 GB and stopped everybody's writes. So did an account with 12 MB of device keys
that joined and left a federated room 200 times while its other server was down. The log named each as over its quota meanwhile.

One request to 30,000 devices without an id also became 30,000 EDUs, and held up others' room keys to that server for 29 s.

## Cause

A quota was checked only as a request was admitted, which is enough while a request stores about its own size. A message to all devices is stored for each, over many commits.
And each join left a job that queued all the user's keys again. A job is charged, but never refused, since what it finishes has been acknowledged.

## Fix

What can be refused is checked before each of its commits: to-device messages now are, and the sender's retry goes on where they stopped. What cannot be refused is bounded: a
join queues 64 KiB of keys at most, and for a longer list one small update that makes the other server fetch it.

Messages for devices without an id share their EDUs with each other.

## Cost

Another server fetches the keys of a user with over about sixty devices, where it was sent them.

## Test

`one_transaction_outgrows_its_quota.py`, `joins_queue_all_keys_again.py` and `devices_without_an_id_share_their_parts_only_with_each_other`.

# Files beside the cluster

## The problem

Nobody could send a picture. A file is up to 70,000 times the size of a median message, and its bytes and its pixels are chosen
by a stranger. It must be durable, and must not slow a delivery or stop a node.

Only the chosen design was built. The other verdicts are on paper.

## Where a file and its label go

| Option | Verdict |
|---|---|
| In the partitions | Replicated and backed up for free, but 50 MiB would queue in Raft in front of messages |
| Bytes in an object, type and name in a row | Two writes to keep in step, a store read for each download, and a restore would orphan newer files |
| Type and name as the object's attributes | `object_store` has none for a folder |
| One line of JSON before the bytes | Chosen: one atomic write, and the first read gives label, length and a small file whole |

Only an account's total is a row. It is raised before the write and lowered if that fails, so racing uploads cannot pass the
quota. A crash in between costs the account one file's worth.

An upload is held whole in memory, within a budget of its own, and its sender is known before a byte is read. Streaming it in
parts would hold less, but leaves unfinished parts in a bucket after each crash. A download is read in ranges of 512 KiB, so
that a slow reader holds no request to the bucket open. Requests to S3 do not hash their payload, which the library would do on
a thread that also answers polls.

## Thumbnails

The release build aborts on a panic, so a decoder's fault on one odd picture would stop the node. On a thread, a decoder also
cannot be stopped when it takes too long. So a child process does the work, at the lowest priority.

Processor time and peak memory of the child, three runs each, release build, on a busy machine (load about 65):

| Input | To 640×480 | To a square of 96 |
|---|---|---|
| Nothing: the cost of the process | 8 to 9 ms, 16 MB | 6 to 11 ms, 16 MB |
| PNG, 860×440 | 22 to 23 ms, 21 MB | 11 to 13 ms, 20 MB |
| JPEG of noise, 12 megapixels | 149 to 158 ms, 74 MB | 131 to 139 ms, 97 MB |
| Blank PNG, 50 megapixels | 112 to 315 ms, 210 MB | 197 to 962 ms, 404 MB |

The process costs about 9 ms once for each size of each picture. Cropping copies the picture, so the limit of 200 MB once
decoded allows twice that, which we had not expected.

## Other servers' files

Storing them needs a bound, and so a job that evicts from a bucket which many nodes share. We keep 128 MiB in each worker's
memory instead. The price is one fetch for each worker, and a file that is gone when its server is.

We meant to use `ruma`'s parser for the multipart answer. Its source expects a newline in every part, so the answer
`--b\r\n--b` from any server would abort the node. Ours is twenty lines on `httparse`, and copies nothing.

## `.well-known`

Always answering `https://` and the server's name would send a client that came by `http://localhost:8008` to an address that
may not exist. Answering only when configured leaves the usual set-up without discovery. So the default answers only a request
whose `Host` is the server's name.

## Not measured

The latency of deliveries during a flood of uploads, and any S3 server but SeaweedFS.

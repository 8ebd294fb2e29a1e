# A budget for request bodies

## The problem

Each request had a limit of 64 KiB, 4 MiB or 10 MiB, and we had called that bounded. Writing the table of limits showed
that nothing bounded their sum, and that a body is read before its sender is authenticated. Bytes are also the wrong
unit. `serde_json` gives each object a B-tree node, so seven bytes of `{"":0},` take about 640.

We wrote the flood test against a 3 GiB cap. The server as it was dropped its connections unanswered within four
seconds, in the first wave: 60 bodies of 4 MiB from one logged-in user.

## Options

| Option | Verdict |
|---|---|
| Lower limits | On paper: a full federation transaction is legal at 10 MiB, and the sum is still unbounded |
| A limit on requests in progress | On paper: slow senders take every place while sending nothing |
| Charge the `Content-Length` up front | On paper: 52 heads with no body would take the whole budget |
| Refuse dense JSON outright | On paper: one dense event would make us refuse its whole transaction for ever, and with it all from that server |
| Charge bytes as they arrive, then an estimate of the parsed size | Chosen |

The estimate counts `{`, `[` and `,` without parsing, so it allocates nothing and errs high. The first 256 KiB are free:
a message never touches the shared counter, and a flood cannot stop a chat. A request that does not fit gets 429 at once.
Waiting would deadlock, because each waiter holds part of the budget.

## Result

The flood's four waves peak at 660, 660, 1,203 and 1,203 MiB in a release build, and every request gets a Matrix error.
The peak is over the 512 MiB budget because one charge is capped at 384 MiB, so that the densest legal body can still be
served, alone. Checking its signature without building a tree would remove that excess.

A refused body is read and thrown away for up to 30 s. Closing on unread bytes resets the connection, and a client that
writes before it reads would see a broken pipe instead of our 413.

## A wrong guess

We expected a 65 KiB head to be refused by a 64 KiB buffer limit. `hyper` checks the limit only when a head is
incomplete, and its buffer had already doubled. The memory is still bounded, so we documented it as it is.

# Parking without a fence

An answer must include everything acknowledged before its request arrived, so the worker asks the log how far it has
come. Every request used to wait for that fence, work out an empty answer, and park. The round trip was shared, but the
wait was not: a channel, a queue entry and one more visit to a cold task for each request. A busy worker also had a
fence in flight at all times.

The promise is about answers. A poll that parks has said nothing yet.

| Option | Verdict |
|---|---|
| Fence, then park | The first design |
| Park, and fence on waking | On paper. It puts a round trip into every delivery |
| A lease from the log's leader, and no fences | On paper. Every acknowledgement would wait for every worker, or for a clock |
| **Park at once with a ticket, and accept any fence that began later** | Chosen (`2ffad7d`) |

Fences are numbered as they begin, and a request notes the next number. Before it answers or refuses, it checks that a
fence of at least that number has passed, and makes one if not. Other requests' fences count. If none has passed 10 ms
after a poll parks, one is made in the background, so parked polls cause at most 100 a second. A test counts one fence
for 50 polls and their wake-up. Another holds back the feed, and sees that a poll which parked too soon does not answer
with half of what it is owed.

## Knowing that there is nothing to say

Skipping the fence alone would leave the empty answer. We did not want a second, quicker copy of the rules for what is
news. So each user has one position: that of the newest record that was routed to them for any reason. A token at or
past it cannot be owed anything. Besides that, the session must be known, the filter must be the one that the device last
used, and no to-device message may be waiting or acknowledged.

Everything else takes the full path, fence first. A wrong "maybe" costs time, and the unfenced path changes nothing and
tells the client nothing. A token that was logged out a moment ago may park, and gets its 401 when the record arrives.

The gain was measured only [together with other changes](where-a-delivery-spends-its-time.md). A poll that arrives with
news already waiting still pays for its fence, as many do in `steady`.

# Watching a cluster without shared clocks

## Commit-to-wake latency

It starts on a store node and ends on a sync node. We could put a timestamp in each thin record. On paper, that grows the
one stream that every worker reads, and clock skew of a few milliseconds is as large as the figure itself. Subtracting
two nodes' position gauges has a like fault: the scrapes are seconds apart, so the "lag" is mostly the write rate.

We time three legs, each on one node: a command to its position, a fence and the catch-up to it (probed once a second),
and a batch of records to its wake-ups. The cost is that percentiles of legs do not add up exactly. The simulator measures
the whole.

The recorder costs 6 ns for a counter that was looked up once, 91 ns for one looked up at each use, and 39 ns for a
histogram sample with its later sorting (one thread, best of 15 runs of 100,000). So anything per delivery holds its
handle, and the wake histogram takes one sample a batch. We did not measure contention between cores.

## An alert that did not fire

Our first rule for a dead log was "no node says that it leads". It passed `promtool`'s unit test. Then we ran Prometheus
against a cluster and killed two of the three log nodes, and it stayed quiet: a Raft leader that has lost its majority
still calls itself leader. Partitions had the same hole, and their followers went on naming a dead leader too.

The rule now asks the readers: the log is unavailable when every feed is stalled. Partitions are judged by how many of
their replicas are on live nodes, and the status page says "no majority" beside a leader that has none. In the same
experiment, both new rules went pending.

## Content in the logs

None of our log lines names a field of content, so we expected the privacy test to pass. It sends a marked word through
every path, malformed ones too, and found it in a debug line: `ruma`'s reason for rejecting a power-levels event quotes
the value that it could not read. Reasons are now cut before the quotation when they are stored, which also keeps it off
the status page.

## The status page

It is HTML from the server, with no script. `maud` escapes by default, and the content policy allows only our own
stylesheet, because strangers choose the ids that it shows. Each row draws its own slice of the graph as a small SVG that
stretches to the row's height, so an event and its deltas stay side by side without any layout code in the browser.

The password is derived from the cluster's secret. A separate file would be one more thing to copy to every node, and
whoever holds the secret is an operator already. The price is that it cannot be changed by itself.

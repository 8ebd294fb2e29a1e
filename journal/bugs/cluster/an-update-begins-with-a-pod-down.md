# A Helm update could begin with a pod down, and the chart's HAProxy was untested

Both were known from reading the chart, which has still never run on Kubernetes.

## Cause
A StatefulSet whose pods start in parallel does not look at those that it has yet to restart. With one down it stops a second copy of a group.

## Fix
A `pre-upgrade` hook runs `halyard admin status`, and fails the update unless the cluster is in order. A pod that dies during the update is not covered.

## HAProxy 3.2
`cargo test --test haproxy` ran against Debian's 3.2.26. Ten of twelve passed. Both others showed one difference: when a hung worker is marked down,
2.6 sends its requests again, and 3.2 closes the clients' connections. With two mock workers that came after 1.3 s. A killed worker's requests are sent again by both.

We found no setting for it: it is the same with `retry-on all-retryable-errors`, with `http-reuse never`, and without `abortonclose`. A second tier of proxies could repeat such requests, at twice the cost for all, and was not built.
So the chart named 2.6 for one release. That was the wrong trade: the proxy faces the internet, and the support of 2.6 is ending, while a cut connection costs a client one more request.

The chart names 3.2 again, and CI runs Debian's 3.2.26 with the libraries of the release that has it. conda-forge has no HAProxy, and Debian's stable releases have 2.6 and 3.0.
The tests of failover now assert their 2 s. On four cores, 24 devices had the next message 1.47 s after their worker hung, and 43 ms after it was killed. They ask again at once.

## Test
The end of `test_an_update_restarts_every_node_while_a_client_chats`. Under HAProxy 3, `a_write_is_sent_again_only_if_it_has_a_transaction_id` asserts the fault.

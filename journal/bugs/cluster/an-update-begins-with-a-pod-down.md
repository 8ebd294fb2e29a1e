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
So the chart now names 2.6, which is what CI tests.

## Test
The end of `test_an_update_restarts_every_node_while_a_client_chats`. Under HAProxy 3, `a_write_is_sent_again_only_if_it_has_a_transaction_id` asserts the fault.

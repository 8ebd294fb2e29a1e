# Whose answer it is

## The problem

Model-run tests put a proxy in front of another server. Its maintenance page with the status 200 counted as a delivery, and a room key was lost for good.
Its plain 404 counted as a refusal, and an acknowledged invite was dropped. Only the status was read. The same held for every fetch, for push gateways and for bridges.

## The options

| Option | Verdict |
|---|---|
| Have each caller retry some more statuses | Some 40 places ask `is_refusal`, and each would need its own list |
| Trust the `Content-Type` | Sygnal's JSON is not labelled as such, and API gateways label their own errors as JSON |
| **A reply counts only in the spec's form** | Chosen. `federation/peers/src/answers.rs` makes any other an outage, and no caller changed |

Retries need no new bound: such a server is treated as one that is out of reach.

## Where real software departs from the form

The first guess was that every refusal has an `errcode`. The sources say otherwise.

| Who | Says | So |
|---|---|---|
| Synapse | 404 with the body `""` for an unknown event | That counts. Otherwise one missing event would hold a transaction for two minutes, and then wait in the inbox for good |
| Synapse, nginx | 400 or 413 without an `errcode` for a transaction | The transaction is still halved. One payload is set aside only after ten such answers, each followed by an empty transaction that is taken |
| Sygnal, ntfy | 400 as plain text, or as JSON without an `errcode` | A gateway's 400 counts unless it is a web page |
| Bridges | 404 in their web framework's words, for a lookup that they do not serve | A 404 is a no in any form. Nothing is dropped by it, and the client can ask again |
| Home-made gateways and bridges | 204 | That is a success. As an outage it had one notification or transaction sent again and again, and no later one. An empty 200 stays an outage, since a proxy without a route can give one |

A transaction's answer must have `pdus`. A gateway's may be any JSON object, and a bridge's any JSON, as with Synapse: many are home-made, and to refuse
their `{"ok":true}` would stop them for good. So each is [held to the form that it has been giving](bugs/bridges/a-proxys-json-object-swallowed-a-push.md).

## Keys

At first the rule held for fetches of keys too. An older test then failed: an outage there puts off the transactions of whoever passes that server's events on, for two minutes, and
the name of a server that is gone often leads to a web page. A refusal there loses nothing, since the events wait in the inbox and the key is asked for again. So such a reply ends that wait at once, as before.

## The price

A server whose answers to a fetch are malformed for good used to cost a gap. Its events now wait in the inbox, as with a server that answers 500.
Four of our own mock gateways and bridges answered 200 with no body, and had to learn the spec's answer.

## Tests

`errands/proxies.rs`, the unit tests of `answers.rs`, and the two tests with `proxys_web_page` in their names.

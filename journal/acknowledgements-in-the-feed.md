# Acknowledgements travel in the feed

## The problem

A worker keeps the last 40 s of to-device messages for every device that it follows, so that a takeover reads no store. Only the worker that was shown a token knew what that had
acknowledged. So a standby gave an older token those messages again, though the store had deleted them. Clients do go back: Element Web resumes from the token that it last saved, which can be minutes old.

0.5.0 had the same fault, but only for a device that polled at two workers in turn. Standbys gave it to every takeover. A first fix, `21a1071e`, covered only requests without a cursor, and the
rest was wrongly listed as a limit of any server. A busy cluster also gathered acknowledgements for 2 s before it stored them. In that time no other worker could know of them, and a crash lost them.

## Options

| Option | Verdict |
|---|---|
| The owner's lists carry acknowledgements to its standby | On paper. A list is up to 2 s old, and a third worker hears nothing |
| Send from memory only what was ordered after the request began, and read the rest | On paper. It is exact and needs no new format. But a takeover would read a partition that may be electing its leader, and a message that waits in memory could not be sent during an outage |
| The record names the user, with no body | On paper. It is the cheapest, but every stored record would change its layout for one bit |
| **The deletion is a change of the account, like the message** | Built. Each follower's inbox is then what the store's is, whichever worker was told |
| Keep gathering, and tell the standby at once | On paper. A call for each acknowledgement costs as much as the commit that it spares |

Gathering is gone, so an acknowledgement leaves with the next beat, as on 0.5.0. What remains is the time of one commit, in which its worker may die.

## What it costs and gains

| | |
|---|---|
| Commits | Acknowledgements no longer share them. Gathering had [spared 18% of all commits](a-beats-commands-in-one-burst.md#what-was-kept), reckoned at 5% of a store. Each now also has a small body, for two workers |
| A takeover | A standby passed on the cursor of every device that had ever had a message there, since it could not know that the store had deleted it. A zone of 16,700 devices sent about 2,300 such commands within seconds, during the elections. Those are gone |
| Memory | A standby drops a message once it is acknowledged, and not after 40 s. A worker at which a user only writes keeps none |

| It meets | |
|---|---|
| Forks, readers, rehearsals, moves | Nothing. It is a device and a number |
| Removal | It removes messages from memory sooner |
| Credentials | A device that has logged out is not there to change. An account's numbers only rise, so a device id that is used again loses nothing |
| Retries | Only a command that deletes something says so. It names the last message deleted, so a cursor from the future hides nothing |
| Failures | A restore or a lost body drops the account from the cache, as for any other change |
| Size | One change for each acknowledgement |
| Upgrades | It is published from format 7. Before that there are no standbys, and a device that polls at two workers in turn fares as on 0.5.0 |

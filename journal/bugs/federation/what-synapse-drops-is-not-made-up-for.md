# Four ways in which we and Synapse stayed apart

Found by [random honest use](../../playing-honest-use.md), and traced in the traffic and Synapse's log.

| Seed | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 31 | A user of Synapse was joined there alone | It rejoined before it had sent the leave, and then never cited that. Here the leave won, and we sent nothing | Where a user's own leave undoes their join, their server is sent an empty event that merges both | `a_server_whose_own_leave_beats_its_rejoin_gets_an_event_that_merges_them` |
| 53 | Our banned user stayed joined here | The ban cited a join of hers that had failed here, and Synapse refused it once she was out | For a removal of our user, up to three other servers are asked for auth events too | `a_ban_is_heard_although_only_a_third_server_gives_what_authorises_it` |
| 223, 280 | Synapse lacked our last event until someone spoke | It answered 200, failed once to fetch a parent, and dropped the event | 30 s after a fork of state that has since been merged, our own tips are sent again, in rooms of up to 32 other servers. A drop in a room without such a fork is not mended | `our_event_that_ended_a_fork_is_sent_once_more_if_nothing_follows_it` |
| 25 | Our users never learned of two devices | They were added before Synapse had heard of our join, and it does not make up for that | When a server's event comes from a side that lacks our join, or merges one, our clients ask again for up to 100 of its users. From `finalize` on | `a_server_that_had_not_heard_of_our_join_has_its_users_devices_asked_for_again` |

# All of Tern on machines, with room and without a zone

**The questions.** [The last run on 370 machines](full-size-again.md#on-370-machines) woke 26 polls late, while its workers were 56 to 84% busy and its stores and relays about a third.

1. Were those polls late for lack of room? Then the same machines, shared out by each role's need, should have none.
2. What does the loss of a zone do at full size? It now takes a follower that feeds a third of the relays, and moves 200,000 devices while admission watches the cluster's room. One machine holds a twelfth of Tern and
   too few relays for feeders, so it cannot show that.

The smallest cluster that answers both is again that of 370, in three zones: 3 log nodes, 27 relays, 72 stores and 138 workers of one core each, and 130 simulators.

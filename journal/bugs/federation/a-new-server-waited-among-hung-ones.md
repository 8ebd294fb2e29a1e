# A new server waited among hung ones

Found by reading the budget of open files.

**How it showed.** It was not played. A node that is short of files asked servers that it had never tried in the order of arrival, so one user's thousands of hung names stood before another's first transaction to a healthy server.

**Cause.** All transactions are made in one name, and nothing is known of a new host.

**Fix.** A transaction names the user whose event, message or keys come first in it. Each user's first 16 requests to new hosts go to the front.

We did not make each user an asker. Thousands of those would leave one connection to all the servers that answer. Nor did we push a crowd's later requests back, since retries of hung hosts would then pass them for good.

**Cost.** One look into each transaction's first payload. A healthy server among one user's own thousands still waits its turn.

**Tests.** `a_new_host_does_not_wait_among_the_hung_ones_that_another_user_has_named`, on the ledger with a clock of its own.

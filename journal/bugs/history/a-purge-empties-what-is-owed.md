# A server that was owed purged messages gets them empty

Found by a model's reading of the manual.

**How it shows.** A server is down for longer than a message's lifetime, or during a purge. It then gets the message as if redacted.

**Why it stays.** Two promises meet, and one must yield. These were judged on paper.

| Option | Why not |
|---|---|
| Send the text | A purge promises that it leaves every file in seven days and is served to nobody. An operator purges abuse so that it spreads no further |
| Purge only what every server has | One dead server in a room would stop its retention for good |
| Send nothing | Later events cite it, so that server would ask for it |

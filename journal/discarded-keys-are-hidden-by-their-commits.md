# Discarded keys are hidden by their commits

A logout must take effect in one commit, and that commit [must not grow with the account's keys](bugs/limits/a-logout-of-all-ended-a-store.md). The difficulty is that a login may name the same device id at once, and must meet none of the old keys.

The options were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Log out one device a commit | The logout is no longer atomic, and one device has no bound either |
| Refuse the id until its keys are deleted | Bridges and bots log in again under one id, and a new identity keeps its device |
| A generation in each key's row | Four tables would need new keys and a migration |
| One row that hides whatever was written before its own commit | Chosen. Every row already bears its commit, so stored keys need no change |

The row's value says whether the keys of that very commit count. They do when one upload brings a new identity with its keys. They do not after a restore's amendment, which is added to the
last commit, and that may be the keys' upload. An amendment can add fallback keys, so those of that commit always count, and the first 16 are deleted at once instead.

| It meets | What happens |
|---|---|
| Readers | Only commands read these tables |
| Retries | A page deletes only hidden rows. Its cursor names the commit of the hiding row, and begins again if that has changed |
| Failures | The row and the job are of one commit, and move with their account in a split. A restore takes both back |
| Size | One row and one job for each discarded set of keys, until it is deleted |
| Upgrades | The release before would give hidden keys out, so nothing is hidden until the finalize |
| Moves | A later pass discards a device's keys in the same way |

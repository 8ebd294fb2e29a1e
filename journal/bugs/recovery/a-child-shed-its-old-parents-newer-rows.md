# A child shed the newer rows of a parent that had gone back

Found by the model-run reading of the fixes to forcing.

## How it showed

All of a parent's disks went back to before its split, while the child, on other stores, had yet to shed. After forcing, accounts that the child's disks held were gone.

## Cause

The plan takes a child's unshed rows only for a parent that is empty.

## Fix

Forcing now first saves those rows in `outvoted/`, and says so. They are not served.

To serve them, forcing would have to empty three copies that hold a history, on the word of one. That was designed and not built: a run that dies after the second leaves
no majority, the old parent may be the only source of an earlier child, and with an old log it may have taken writes of its own. Whoever knows better can empty the
parent's stores before forcing.

A refusal was weighed too. It would leave an operator without a backup no way on, and would protect nothing: forcing spoils no backup or moment, and a restore afterwards
[keeps the logouts of both histories](../archive/a-restore-after-a-forcing-undoes-a-logout.md). So the command goes on, and names the restore.

## Test

`an_old_parent_lacks_rows_that_its_child_has_and_those_are_only_saved` asserts both halves.

# An archive that was moved in the upgrade's restart could not be restored

Found by a model-run test of the operator's tools.

## How it showed

The first start after 0.4.0 named a copy of the archive that lacked a slice. The status was in order, and `verify --archive` failed.

## Cause

A copy is told by comparing it with the archives that the cluster has written to. After an upgrade or a restore it knows of none.

## Fix

A cluster that knows of none first looks whether every object under the last cut is there, and writes new bases if not. That reads up to a day's cuts once, while the
archive falls behind. Always writing new bases would keep a large cluster without a new moment for far longer.

## Test

`tests/known_issues/upgraded/upgrade_builds_on_a_torn_archive.py`.

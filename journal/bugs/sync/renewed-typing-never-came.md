# Renewed typing never came

Found by the model-run test of Fresh.

## How it showed

A restarted worker ended a notice that it had never heard. Back at its first worker, the device was not shown any of three renewals.

## Cause

The first worker took a renewal for no change.

## Fix

A renewal is a change if the map has changed since that typist's last notice, as it does when a worker starts or comes back. To count every renewal would wake each
room's devices at each one. A worker that loses its place in the log without being taken for down is not covered.

## Test

`renewed_typing_never_comes.py`.

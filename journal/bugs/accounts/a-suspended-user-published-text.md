# A suspended user published text

Found by the model-run test of features.

## How it showed

A suspended user set a status message, by its endpoint or as account data, and room members and other servers were shown it.

## Cause

A suspension opens whole endpoints, and these carry text for others beside what they were opened for. The reasons of leaves and
redactions were dropped already.

## Fix

The store refuses a suspended account's status message, by whichever way it comes, and lets it be cleared.

## What is left

To-device messages and the names of devices stay open, as the manual says.

## Test

`fixed/moderation/suspended_user_publishes_text.py` in `tests/known_issues`.

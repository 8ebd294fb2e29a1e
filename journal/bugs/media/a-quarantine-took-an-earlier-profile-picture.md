# A room's quarantine took an earlier profile picture

Found by the model-run test of the fixes to delayed events and removal.

## How it showed

A user left a room, and changed her profile. The room's quarantine took her old picture, which she still used elsewhere.

## Cause

As read from the code: an avatar counted as the room's own if today's profile had another.

## Fix

An avatar that the member event already named at the profile's last change is spared, unless a joined member still has it. Earlier profiles
are not kept, so a room's own avatar is spared too if its user has left and has changed their profile since setting it. A quarantine of that
user's files takes it.

## Test

`quarantine_takes_a_bystanders_avatar.py`.

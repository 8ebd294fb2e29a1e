# A repeated deletion made a second room of notice

Found by the model-run test of the admin API.

## How it showed

The admin had two such rooms, and the status named the empty one and no user.

## Cause

Each request created a room, and began the record anew.

## Fix

A deletion is a repeat if the last is under way, or none of our users is in the room. It keeps that one's room and list. An attempt that
fails between making the room and beginning the deletion still leaves a spare room.

## Test

`repeated_deletion_makes_a_second_notice_room.py`.

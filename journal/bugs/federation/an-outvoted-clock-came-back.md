# An outvoted clock came back once another node was down

Found by the independent test of clients and connectors.

## How it showed

One store of four nodes was nine days ahead, and rightly outvoted. A worker was killed. Half a minute later, messages were dated nine days ahead, and the other server
held them back.

## Cause

Traced: each comparison replaced the last verdict, and too few answers for a majority counted as none.

## Fix

A verdict stands while all who still answer bear it out. A node that starts while no majority answers still goes by its own clock.

## Test

`a_verdict_outlasts_the_loss_of_its_majority_until_someone_contradicts_it`.

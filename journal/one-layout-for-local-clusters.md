# `serve`, `cluster up` and real clusters share one configuration

## The problem

There are three ways to start Halyard, and a single process must be able to grow into a cluster. If each had its own
start-up code, the tests, which mostly run `serve`, would say little about clusters.

## The choice

A *plan* lists the nodes. `cluster plan` reads one that a person wrote; `serve` and `cluster up` make their own and keep
it in the folder. In each case the plan becomes one ordinary configuration file for each node, and a node starts only
from that file. `serve` is a plan of one node with three roles, and `cluster up` on its folder adds nodes to that plan.

## Ports

A node's address is in the map and in Raft memberships, so it should survive a restart. Asking the kernel for a free port
gives one from the range that it also uses for outgoing connections. With 10,000 client sockets in a range of 28,000, a
restarting node would find its port taken about a third of the time. So ports are drawn from below that range. Parallel
test clusters could still take each other's while a node is down, so on Linux each node also gets a random address in
127/8. Both hazards were worked out beforehand, not observed.

## What a real client taught us

`matrix-nio` sends `POST /join` with no body at all. `ruma` rightly calls that invalid JSON, and nio could not join a
room. An empty body now reads as `{}`, except for `PUT`, where it would silently send an empty event.

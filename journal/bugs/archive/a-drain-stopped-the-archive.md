# Draining a third log node stopped the archive

Found by the model-run test of the operator's tools.

**How it showed.** With two of five log nodes down, the leader was drained. The cluster served on, but made no restore point, and `undrain` did not
help.

**Cause.** The map dropped the drained replica, which left two live ones of four. Raft rightly never made that change. The standing was shared with a
majority of the map's replicas, so each new leader failed at it.

**Fix.** The planner drops no live replica that the majority needs, and takes dead ones first. Nodes can still die between the map's change and
Raft's, so during a move a majority of Raft's voters is enough for the standing too. That also serves a map that 0.6.0 has left so.

**Test.** `fixed/archive/drain_stops_the_archive.py`. It drains two leaders, because the first successor sometimes shares the standing before it has
the new map.

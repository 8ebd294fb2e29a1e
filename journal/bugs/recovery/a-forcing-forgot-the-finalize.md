# A forcing forgot the finalize

Found by the model-run test of the operator's tools.

**How it showed.** After a forcing on log disks from before the finalize, the status offered a way back that every folder refused.

**Cause.** The renewed log kept the old map's format, although its nodes had learned the later one from their peers.

**Fix.** The map's keeper raises the map to the format that its node knows.

**Test.** `upgraded/forcing_forgets_the_finalize.py`.

# Tern, lived in, loses a zone's power

**The question.** On one machine a lost zone is killed processes, whose unsynced writes survive, and whose devices reconnect over loopback for nothing.
Only machines can drop those writes, and show what a third of the connections cost the survivors when they come at once.

The smallest cluster that answers it has three machines of four cores in each zone, with the target's load on each worker. All 120 cores follow.

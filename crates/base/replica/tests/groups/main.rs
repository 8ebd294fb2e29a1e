//! Groups on real sockets and real disks, each node on a runtime of its own.

mod backup;
mod cluster;
mod damage;
mod disks;
mod failover;
mod fuzz;
mod members;
mod quiet;
mod rebuilds;
mod register;
mod rivals;
mod schedules;
mod slow_disks;

//! The procedures of `docs/runbook.md`, carried out on real processes.

mod accounts;
mod archive;
mod archive_faults;
mod backups;
mod combined;
mod configuration;
mod federating;
mod folders;
mod forcing;
mod full_disks;
mod imported_rooms;
mod key_backups;
mod load;
mod logouts;
mod lost_history;
mod moving;
mod nodes;
mod one_dead;
mod purging;
mod pushing;
mod secrets;
mod site;
mod splits;
mod standbys;
mod twins;
mod zones;

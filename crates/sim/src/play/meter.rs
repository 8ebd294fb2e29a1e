//! Adds up the CPU time and memory of processes that may come and go.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use itertools::Itertools;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::report::RoleUsage;

#[derive(Default)]
struct Seen {
    role: Option<String>,
    cpu_ms: u64,
    /// What `cpu_ms` was when the count was last restarted.
    uncounted_ms: u64,
    peak_bytes: u64,
}

impl Seen {
    fn cpu_s(&self) -> f64 {
        self.cpu_ms.saturating_sub(self.uncounted_ms) as f64 / 1e3
    }
}

#[derive(Default)]
pub struct Meter {
    seen: HashMap<u32, Seen>,
    pub peak_bytes: u64,
}

impl Meter {
    /// Takes process ids with their roles. Returns the memory in use now.
    pub fn sample(&mut self, processes: Vec<(u32, Option<String>)>) -> Result<u64> {
        let pids = processes.iter().map(|(pid, _)| Pid::from_u32(*pid)).collect_vec();
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        let mut system = System::new()?;
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, wanted);
        let mut bytes = 0;
        for (pid, role) in processes {
            let Some(process) = system.process(Pid::from_u32(pid)) else { continue };
            let seen = self.seen.entry(pid).or_default();
            seen.role = role.or(seen.role.take());
            seen.cpu_ms = process.accumulated_cpu_time();
            seen.peak_bytes = seen.peak_bytes.max(process.memory());
            bytes += process.memory();
        }
        self.peak_bytes = self.peak_bytes.max(bytes);
        Ok(bytes)
    }

    /// Counts CPU time from the latest sample on.
    pub fn restart_cpu(&mut self) {
        self.seen.values_mut().for_each(|seen| seen.uncounted_ms = seen.cpu_ms);
    }

    pub fn cpu_s(&self) -> f64 {
        self.seen.values().map(Seen::cpu_s).sum()
    }

    pub fn by_role(&self, seconds: f64) -> BTreeMap<String, RoleUsage> {
        let mut roles = BTreeMap::<_, RoleUsage>::new();
        for seen in self.seen.values() {
            let Some(role) = &seen.role else { continue };
            let (usage, cores) = (roles.entry(role.clone()).or_default(), seen.cpu_s() / seconds);
            usage.cores += cores;
            usage.busiest_cores = usage.busiest_cores.max(cores);
            usage.largest_mib = usage.largest_mib.max(seen.peak_bytes >> 20);
        }
        roles
    }
}

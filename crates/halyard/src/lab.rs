//! Draws the switches, and notes what each spell of two seconds has cost.

use std::{
    io::Write,
    path::Path,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, UNIX_EPOCH},
};

use halyard_cluster::lab::{COUNTS, MASK, number};
use nix::sys::resource::{UsageWho, getrusage};

pub fn start(config: &Path) {
    let (fixed, drawn) = (number("LAB_ON"), number("LAB_DRAWN"));
    MASK.store(fixed, Relaxed);
    let Ok(folder) = std::env::var("LAB_LOG") else { return };
    let mut log = std::fs::File::create(Path::new(&folder).join(config.file_stem().unwrap())).unwrap();
    std::thread::spawn(move || {
        loop {
            let now = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
            std::thread::sleep(Duration::from_millis(2000 - now % 2000));
            let mask = fixed | drawn & rand::random::<u32>();
            MASK.store(mask, Relaxed);
            let used = getrusage(UsageWho::RUSAGE_SELF).unwrap();
            let micros: i64 = [used.user_time(), used.system_time()].iter().map(|it| it.tv_sec() * 1_000_000 + it.tv_usec()).sum();
            let counts = COUNTS.each_ref().map(|it| it.load(Relaxed));
            _ = log.write_all(format!("[{}, {mask}, {micros}, {}, {counts:?}]\n", now / 2000 + 1, used.voluntary_context_switches()).as_bytes());
        }
    });
}

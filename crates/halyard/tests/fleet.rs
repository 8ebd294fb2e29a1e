//! `fleet`, with loopback addresses for its machines.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::Path,
    process::{Child, Command, Stdio},
    thread::sleep,
    time::Duration,
};

use nix::{
    sys::signal::{Signal, kill, killpg},
    unistd::{Pid, gettid},
};
use serde_json::Value;

const FLEET: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fleet");

/// Returns what was printed, and the report.
fn fleet(folder: &Path, arguments: &[&str]) -> (String, Value) {
    finish(folder, start(folder, arguments), true)
}

fn start(folder: &Path, arguments: &[&str]) -> Child {
    Command::new("python3")
        .args(["-B", FLEET])
        .args(arguments)
        .args(["--folder=fleet", "--halyard", env!("CARGO_BIN_EXE_halyard")])
        .current_dir(folder)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

fn finish(folder: &Path, fleet: Child, passes: bool) -> (String, Value) {
    let output = fleet.wait_with_output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert_eq!(output.status.success(), passes, "{printed}");
    let report = fs::read(folder.join("fleet/report/report.json")).unwrap();
    (printed, serde_json::from_slice(&report).unwrap())
}

fn play(folder: &Path, hosts: &str, flags: &[&str]) -> (String, Value) {
    fs::write(folder.join("hosts"), hosts).unwrap();
    fleet(folder, &[&["run", "hosts", "workload.toml"], flags].concat())
}

fn await_saying(folder: &Path, playing: &mut Child, host: &str, words: &str) {
    let log = folder.join(format!("fleet/outputs/{host}/play.log"));
    let said = || fs::read_to_string(&log).unwrap_or_default();
    while !said().contains(words) {
        assert!(playing.try_wait().unwrap().is_none(), "{}", said());
        sleep(Duration::from_millis(50));
    }
}

/// That of `fleet`, and its node or slice.
fn processes_on(folder: &Path, host: &str) -> [Pid; 2] {
    let part = fs::read_to_string(folder.join(format!("fleet/data/{host}/play.pid"))).unwrap();
    let child = fs::read_to_string(format!("/proc/{0}/task/{0}/children", part.trim())).unwrap();
    [part, child].map(|id| Pid::from_raw(id.trim().parse().unwrap()))
}

/// The first three numbers of addresses that no other test has.
fn own_net() -> String {
    let [high, low] = (gettid().as_raw() as u16).to_be_bytes();
    format!("127.{}.{low}", high | 1)
}

#[test]
fn one_machine_plays_another_binarys_nodes_over_delayed_links() {
    let folder = tempfile::tempdir().unwrap();
    let smoke = include_str!("../../../workloads/smoke.toml");
    fs::write(folder.path().join("workload.toml"), format!("prompt_s = 25\n{smoke}")).unwrap();
    let (server, halyard) = (folder.path().join("server"), env!("CARGO_BIN_EXE_halyard"));
    fs::write(&server, format!("#!/bin/sh\necho $1 >>calls\nexec '{halyard}' \"$@\"")).unwrap();
    fs::set_permissions(&server, fs::Permissions::from_mode(0o755)).unwrap();

    let line = "local workload.toml log+store:1 sync:1 sim:1 --server=server --steps=1x2";
    let line = format!("{line} --round-trip-ms=10 --first-address={}.1", own_net());
    let (printed, report) = fleet(folder.path(), &Vec::from_iter(line.split(' ')));
    let figures = ["µs/response; ", " packets/delivery; ", "; 0 violations"];
    assert!(figures.iter().all(|figure| printed.contains(figure)), "{printed}");
    assert!(report["headlines"][0]["busiest_small_rooms_p50_ms"].as_f64() > Some(10.0));
    let time = fs::read_to_string(folder.path().join("fleet/report/time.txt")).unwrap();
    let rows = ["\nall messages delivered ", "\nlog+store healthy, s ", "\nSlowest slices: sim-1 "];
    assert!(rows.iter().all(|row| time.contains(row)), "{time}");
    let calls = fs::read_to_string(folder.path().join("calls")).unwrap();
    assert_eq!(BTreeSet::from_iter(calls.lines()), ["admin", "cluster", "node"].into());
}

/// It is played with the apps' pushers too, which is all that the two files differ in.
#[test]
fn a_node_on_an_uneven_machine_stalls_in_its_spell() {
    let folder = tempfile::tempdir().unwrap();
    let smoke = include_str!("../../../workloads/smoke.toml");
    fs::write(folder.path().join("workload.toml"), format!("prompt_s = 25\n{smoke}")).unwrap();

    let line = "local workload.toml log:1 store:1 sync:1 sim:1 --steps=1x3,1x4 --uneven=0 --busy=1";
    let line = format!("{line} --need=1 --spell=store-1:0.9@3-7 --first-address={}.1", own_net());
    let (printed, report) = fleet(folder.path(), &Vec::from_iter(line.split(' ')));
    assert!(printed.contains("3 to 7 s: store-1 lost 90% of its speed of 1.00"), "{printed}");
    // Most writes meet a stall, of which they wait out half.
    assert!(
        report["headlines"][1]["busiest_small_rooms_p50_ms"].as_f64() > Some(15.0),
        "{printed}"
    );
}

#[test]
fn a_small_tern_lived_in_keeps_every_promise_to_devices_pushers_and_servers() {
    let folder = tempfile::tempdir().unwrap();
    let workload = include_str!("../../../workloads/tern-pushers.toml")
        .replace("count = 3000", "count = 120")
        .replace("audited = 0.02", "audited = 0.3")
        .replace("messages_per_s = 590", "messages_per_s = 20_000")
        .replace("pushers = 0.02", "pushers = 0.1")
        .replace("members_per_peer = 140", "members_per_peer = 50");
    fs::write(folder.path().join("workload.toml"), format!("prompt_s = 25\n{workload}")).unwrap();

    let line = "local workload.toml log+store:1 sync:2 sim:2 --scale=0.0001 --age=30 --steps=15x4";
    let line = format!("{line} --rooms=0.9 --first-address={}.1", own_net());
    let (_, report) = fleet(folder.path(), &Vec::from_iter(line.split(' ')));
    let counters = &report["counters"];
    for counter in ["pushes", "federated_events", "compared_threads", "audited_responses"] {
        assert!(counters[counter].as_u64() > Some(0), "no {counter} in {counters}");
    }
    assert_eq!(counters["compared_devices"], counters["devices"]);
    assert!(report["steps"].to_string().contains("Ageing the world"));
    let log =
        fs::read_to_string(folder.path().join(format!("fleet/data/{}.1/node.log", own_net())));
    assert!(!log.unwrap().contains("is a copy"), "it would mend a loss all through the run");
}

#[test]
fn zones_are_killed_paused_and_cut_off_and_devices_poll_elsewhere() {
    let folder = tempfile::tempdir().unwrap();
    let smoke = include_str!("../../../workloads/smoke.toml");
    let plain = &smoke[..smoke.find("leaves_per_s").unwrap()];
    fs::write(folder.path().join("workload.toml"), format!("prompt_s = 25\n{plain}")).unwrap();
    let unshared =
        Command::new("unshare").args(["--map-root-user", "--net", "ip", "link"]).output();
    let last = if unshared.is_ok_and(|it| it.status.success()) { "cut" } else { "pause" };

    let line = "local workload.toml log+store+sync:3 sim:2 --zones=3 --steps=0.3x1 --away-s=5";
    let line = format!("{line} --zone-trials=kill,pause,{last} --first-address={}.1", own_net());
    let (printed, report) = fleet(folder.path(), &Vec::from_iter(line.split(' ')));
    let polled_again =
        |phase: usize| !report["headlines"][phase]["slowest_to_poll_again_ms"].is_null();
    for struck in [1, 4, 7] {
        assert!(polled_again(struck) || polled_again(struck + 1), "{printed}");
    }
    assert_eq!(report["compared_percent"], 100.0);
}

#[test]
fn a_tenth_of_the_workers_is_killed_and_every_node_is_restarted_in_turn() {
    let folder = tempfile::tempdir().unwrap();
    let smoke = include_str!("../../../workloads/smoke.toml");
    let plain = &smoke[..smoke.find("leaves_per_s").unwrap()];
    fs::write(folder.path().join("workload.toml"), format!("prompt_s = 25\n{plain}")).unwrap();
    let line =
        "local workload.toml log+store:3 sync:2 sim:1 --steps=0.3x1 --away-s=5 --restart-s=6";
    let line = format!("{line} --node-trials=tenth,roll,all --first-address={}.1", own_net());
    let (printed, report) = fleet(folder.path(), &Vec::from_iter(line.split(' ')));
    let is_reported = |phase: usize, what: &str| !report["headlines"][phase][what].is_null();
    assert!((1..=2).any(|phase| is_reported(phase, "slowest_to_poll_again_ms")), "{printed}");
    assert_eq!(report["usage"][5]["name"], "2: rolling restart of sync");
    assert!(is_reported(4, "slowest_message_accepted_ms") && is_reported(5, "slowest_delivery_ms"));
    assert!((6..=7).any(|phase| is_reported(phase, "slowest_to_poll_again_ms")), "{printed}");
    assert_eq!(report["compared_percent"], 100.0);
}

#[test]
fn a_zone_that_lost_power_rejoins_and_both_its_lives_are_reported() {
    let folder = tempfile::tempdir().unwrap();
    let smoke = include_str!("../../../workloads/smoke.toml");
    let plain = &smoke[..smoke.find("leaves_per_s").unwrap()];
    fs::write(folder.path().join("workload.toml"), format!("prompt_s = 25\n{plain}")).unwrap();
    let net = own_net();
    let nodes = format!("log+store+sync zone=a {net}.1 zone=b {net}.2 zone=c {net}.3");
    fs::write(folder.path().join("hosts"), format!("{nodes}\nsim {net}.4")).unwrap();
    let fleet = |line: &str| {
        let mut command = Command::new("python3");
        command.args(["-B", FLEET]).args(line.split_whitespace()).current_dir(folder.path());
        command.args(["--halyard", env!("CARGO_BIN_EXE_halyard")]);
        command.process_group(0).stdout(Stdio::piped()).spawn().unwrap()
    };
    let play = |nth: u8, flags: &str| {
        let folders = format!("--folder=plan --data=data/{nth} --out=out/{nth}");
        fleet(&format!("play --host={net}.{nth} {folders} {flags}"))
    };
    let trial = "--steps=0.3x10 --zone-trials=power --away-s=12";
    let mut preparing = fleet(&format!("prepare hosts workload.toml --folder=plan {trial}"));
    assert!(preparing.wait().unwrap().success());

    let mut plays = [1, 2, 3, 4].map(|nth| play(nth, ""));
    let mut told = BufReader::new(plays[3].stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(told.any(|line| line.contains("POWER OFF for zone a")));
    killpg(Pid::from_raw(plays[0].id() as i32), Signal::SIGKILL).unwrap();
    plays[0].wait().unwrap();
    assert!(told.any(|line| line.contains("POWER ON for zone a")));
    plays[0] = play(1, "--rejoin");
    let told = Vec::from_iter(told);
    assert!(plays.iter_mut().all(|play| play.wait().unwrap().success()), "{told:#?}");

    let (printed, report) = finish(folder.path(), fleet("merge out --report=fleet/report"), true);
    assert!(printed.contains(&format!("{net}.1 was away from ")), "{printed}");
    assert!(!printed.contains("WAS LOST") && !printed.contains("is missing"), "{printed}");
    let machines = |phase: usize| &report["usage"][phase]["roles"]["log+store+sync"]["machines"];
    assert_eq!([0, 2, 3].map(machines), [3.0, 2.0, 3.0]);
    assert_eq!(report["compared_percent"], 100.0);
}

#[test]
fn a_run_outlives_a_slice_and_fails_only_for_the_share_that_was_compared() {
    let folder = tempfile::tempdir().unwrap();
    let smoke =
        include_str!("../../../workloads/smoke.toml").replace("audited = 1", "audited = 0.5");
    fs::write(folder.path().join("workload.toml"), format!("prompt_s = 25\n{smoke}")).unwrap();
    let net = own_net();
    let line = format!(
        "local workload.toml sim:3 log+store:1 sync:1 --steps=0.5x8 --first-address={net}.1"
    );
    let mut playing = start(folder.path(), &Vec::from_iter(line.split(' ')));

    // Its first line of progress comes after five seconds of the run.
    await_saying(folder.path(), &mut playing, &format!("{net}.3"), "violations; lately");
    kill(processes_on(folder.path(), &format!("{net}.3"))[1], Signal::SIGKILL).unwrap();

    let (printed, report) = finish(folder.path(), playing, false);
    assert!(printed.contains("Failed: only "), "{printed}");
    assert_eq!(report["unfinished"]["count"], 0, "{printed}");
    assert!(printed.contains("sim-3 WAS LOST"), "{printed}");
    assert_eq!(report["lost_slices"], 1);
    assert!((50.0..90.0).contains(&report["compared_percent"].as_f64().unwrap()), "{printed}");
}

#[test]
fn a_world_is_finished_and_played_without_a_slice_and_a_store_that_vanish_meanwhile() {
    let (scratch, net) = (tempfile::tempdir().unwrap(), own_net());
    let (folder, smoke) = (scratch.path(), include_str!("../../../workloads/smoke.toml"));
    let smoke = smoke.replace("audited = 1", "audited = 0.5");
    fs::write(folder.join("workload.toml"), format!("prompt_s = 25\n{smoke}")).unwrap();
    let line = "local workload.toml sim:2 store:3 log:1 sync:2 --steps=1x2";
    let line = format!("{line} --first-address={net}.1");
    let mut playing = start(folder, &Vec::from_iter(line.split(' ')));

    await_saying(folder, &mut playing, &format!("{net}.2"), "Making accounts");
    for process in [2, 3].iter().flat_map(|it| processes_on(folder, &format!("{net}.{it}"))) {
        kill(process, Signal::SIGKILL).unwrap();
    }

    let (printed, report) = finish(folder, playing, false);
    for words in ["sim-2 WAS LOST", "store-1 WAS LOST", "Failed: only "] {
        assert!(printed.contains(words), "{printed}");
    }
    assert!(report["counters"]["deliveries"].as_u64() > Some(0), "{printed}");
    assert_eq!(report["counters"]["compared_devices"], report["counters"]["devices"]);
}

#[tokio::test]
async fn all_devices_are_compared_though_a_slice_stands_still_and_another_gives_up_on_writes() {
    let (scratch, net) = (tempfile::tempdir().unwrap(), own_net());
    let (folder, first) = (scratch.path(), format!("{net}.1"));
    // Accounts with odd numbers then only write.
    let smoke =
        include_str!("../../../workloads/smoke.toml").replace("devices = 60", "devices = 20");
    let plain = &smoke[..smoke.find("leaves_per_s").unwrap()];
    fs::write(folder.join("workload.toml"), format!("prompt_s = 25\n{plain}")).unwrap();
    let line = "local workload.toml sim:3 log+store+sync:1 --steps=1x12";
    let line = format!("{line} --first-address={first}");
    let mut playing = start(folder, &Vec::from_iter(line.split(' ')));

    await_saying(folder, &mut playing, &first, "Playing for");
    let [_, starved] = processes_on(folder, &format!("{net}.3"));
    kill(starved, Signal::SIGSTOP).unwrap();
    let mut kept = fs::read_dir(folder.join("fleet/data").join(&first)).unwrap();
    let world = kept.find_map(|it| fs::read(it.ok()?.path().join("slice.json")).ok()).unwrap();
    let writer = &serde_json::from_slice::<Value>(&world).unwrap()["sessions"][1][0];
    assert_eq!(writer["user_id"], "@sim-3:halyard.test");
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let logout = client.post(format!("http://{net}.4:7401/_matrix/client/v3/logout"));
    logout.bearer_auth(writer["access_token"].as_str().unwrap()).send().await.unwrap();
    await_saying(folder, &mut playing, &first, "violations; lately");
    kill(starved, Signal::SIGCONT).unwrap();

    let (printed, report) = finish(folder, playing, false);
    let verdict = format!("\nFailed: {} requests were given up\n", report["given_up"]["count"]);
    assert!(printed.contains(&verdict), "{printed}");
    assert!(report["counters"]["absences"].as_u64() > Some(0), "{printed}");
    assert_eq!(report["compared_percent"], 100.0);
}

#[test]
fn a_world_is_made_once_and_played_with_faults_and_then_with_fewer_workers() {
    let folder = tempfile::tempdir().unwrap();
    let smoke = include_str!("../../../workloads/smoke.toml");
    let smoke = smoke.replace("duration_s = 10", "duration_s = 103");
    // Only the other devices poll by shard.
    let smoke = smoke.replace("audited = 1", "audited = 0.5");
    let trial = "phases = [{ at_s = 0, name = 'peak' }, { at_s = 100, name = 'trial' }]
        faults = [{ at_s = 100, kill = 'sync' }]";
    let bulk = "[[rooms]]
        name = 'large'
        members = 4
        forks.bulk = [
            { at_s = 100, shape = 'netsplit', size = 5 },
            { at_s = 101, shape = 'wipe', size = 5 },
        ]";
    let workload = format!("prompt_s = 25\n{trial}\n{smoke}\n{bulk}");
    fs::write(folder.path().join("workload.toml"), workload).unwrap();
    let net = own_net();
    let hosts = format!("log+store {net}.1\nsim {net}.2 {net}.3\nsync {net}.4");

    let (printed, report) =
        play(folder.path(), &format!("{hosts} {net}.5"), &["--steps=1x1", "--trials=1"]);
    assert!(printed.contains("Making accounts"), "{printed}");
    assert!(report["notes"][0].as_str().unwrap().starts_with("sync-1 was killed"), "{report}");
    assert_eq!(report["bulk_changes"].as_object().map(|changes| changes.len()), Some(2));
    assert_eq!(report["headlines"][1]["phase"], "trial");
    assert_eq!(report["counters"]["compared_devices"], report["counters"]["devices"]);
    assert_eq!(report["usage"][1]["roles"]["sync"]["machines"], 2.0);
    let cores = |role: &str, kind: &str| report["usage"][1]["roles"][role][kind].as_f64().unwrap();
    assert!(cores("log+store", "process_cores") > cores("log+store", "merging_cores"));
    assert_eq!(cores("sync", "merging_cores"), 0.0);

    let (printed, again) = play(folder.path(), &hosts, &["--steps=2x1"]);
    assert!(!printed.contains("Making accounts"), "{printed}");
    assert_eq!(again["counters"]["devices"], report["counters"]["devices"]);
    assert!(again["counters"]["deliveries"].as_u64() > Some(0), "{again}");
}

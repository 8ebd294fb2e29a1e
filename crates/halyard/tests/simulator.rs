//! The simulator and the demo, run as a user runs them.

use std::process::{Command, Output};

use serde_json::Value;

fn halyard(args: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_halyard")).args(args).output().unwrap()
}

fn printed(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

fn simulate(workload: &str) -> Output {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, workload).unwrap();
    halyard(&["sim", "run", file.path().to_str().unwrap(), "--json"])
}

/// The shipped smoke workload. Prompt is a matter of speed, which a busy test machine cannot show.
fn smoke(prompt_s: f64) -> String {
    format!("prompt_s = {prompt_s}\n{}", include_str!("../../../workloads/smoke.toml"))
}

fn passing_report(workload: &str) -> Value {
    let output = simulate(workload);
    assert!(output.status.success(), "{}", printed(&output));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn forks_keep_every_promise_while_every_process_is_killed() {
    let report = passing_report(&format!("{}\n[[faults]]\nat_s = 5\nkill = \"all\"", smoke(25.0)));
    for counter in
        ["faults", "forks", "merges", "deletions", "reversions", "soft_failures", "guest_changes"]
    {
        assert!(report["counters"][counter].as_u64() > Some(0), "no {counter} in {report}");
    }
}

#[test]
fn slices_in_several_processes_make_one_report() {
    let workload = smoke(25.0).replace("[population]", "[population]\nprocesses = 3");
    let report = passing_report(&workload.replace("start = \"cluster\"", "start = \"serve\""));
    let (population, exposed) = (60, 12);
    assert_eq!(report["counters"]["devices"], population + exposed);
}

#[test]
fn a_broken_promise_fails_the_run() {
    let workload = smoke(0.0).replace("duration_s = 10", "duration_s = 1");
    let output = simulate(&workload.replace("start = \"cluster\"", "start = \"serve\""));
    assert_eq!(output.status.code(), Some(1), "{}", printed(&output));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["violations"]["Prompt"]["count"].as_u64() > Some(0), "{report}");
}

/// These seeds give each role both kinds of room.
#[test]
fn a_liar_changes_no_state_and_reads_no_secret() {
    let output = halyard(&["sim", "lie", "--seeds", "8", "--json"]);
    assert!(output.status.success(), "{}", printed(&output));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    for counter in ["events taken", "events refused", "reads answered", "reads refused"] {
        assert!(report["counters"][counter].as_u64() > Some(0), "no {counter} in {report}");
    }
}

#[test]
fn the_demo_shows_a_side_branch_join_and_a_deletion() {
    let output = halyard(&["demo", "--once"]);
    let story = printed(&output);
    assert!(output.status.success(), "{story}");
    assert!(story.contains("state_after  @cara:far.test: join"), "{story}");
    assert!(story.contains("state_after  @cara:far.test: leave (a deletion marker"), "{story}");
}

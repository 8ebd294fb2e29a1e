//! What the benchmarks need of the simulator, at sizes too small to time.

use std::process::{Command, Output};

use halyard_sim::{Launch, Remotes, Topology};
use serde_json::Value;

const HALYARD: &str = env!("CARGO_BIN_EXE_halyard");

fn sim(args: &[&str]) -> Output {
    Command::new(HALYARD).args(["sim", "--json"]).args(args).output().unwrap()
}

fn succeeded(output: Output) -> Vec<u8> {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

#[test]
fn every_scripted_case_gets_the_answers_that_it_expects() {
    for case in [
        "old-tokens",
        "backlog",
        "huge-room",
        "slow-readers",
        "beyond-memory",
        "overload",
        "neighbours",
        "mixed-transactions",
        "mass-ban",
        "returning",
        "newcomers",
        "join-flood",
        "store-outage",
        "log-outage",
        "pushers",
        "crowded-merge",
    ] {
        let printed = succeeded(sim(&["time", case, "--scale", "0.002"]));
        let figures: Vec<(String, f64)> = serde_json::from_slice(&printed).unwrap();
        assert!(figures.len() >= 5, "{case}: {figures:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_saved_world_is_played_only_by_the_workload_that_made_it() {
    let server = Launch::new(HALYARD, Topology::Serve).start(&Remotes::default()).await.unwrap();
    let folder = tempfile::tempdir().unwrap();
    let [workload, world] =
        ["pairs.toml", "world.json"].map(|name| folder.path().join(name).display().to_string());
    let pairs = include_str!("../../../workloads/pairs.toml");
    let pairs = pairs.replace("duration_s = 20", "duration_s = 1\nprompt_s = 25");
    std::fs::write(&workload, pairs.replace("processes = 2", "processes = 1")).unwrap();
    let url = &server.homeserver.urls()[0];
    let run = |scale, flag| sim(&["run", &workload, "--url", url, "--scale", scale, flag, &world]);

    succeeded(run("0.001", "--save-world"));
    let refusal = String::from_utf8(run("0.002", "--world").stderr).unwrap();
    assert!(refusal.contains("was saved for other accounts"), "{refusal}");
    let report: Value = serde_json::from_slice(&succeeded(run("0.001", "--world"))).unwrap();
    assert_eq!(report["counters"]["devices"], 4);
    assert!(report["counters"]["deliveries"].as_u64() > Some(0), "{report}");
}

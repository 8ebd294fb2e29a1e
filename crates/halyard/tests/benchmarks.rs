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

fn gets_the_answers_that_it_expects(case: &str) {
    let scale = if case == "ageing" { "0.0001" } else { "0.002" };
    let printed = succeeded(sim(&["time", &case.replace('_', "-"), "--scale", scale]));
    let figures: Vec<(String, f64)> = serde_json::from_slice(&printed).unwrap();
    assert!(figures.len() >= 5, "{figures:?}");
}

/// One test for each case, so that they can run side by side.
macro_rules! scripted_cases {
    ($($case:ident,)*) => {
        mod scripted_case {
            $(
                #[test]
                fn $case() {
                    super::gets_the_answers_that_it_expects(stringify!($case));
                }
            )*
        }
    };
}

scripted_cases! {
    old_tokens,
    backlog,
    huge_room,
    many_servers,
    slow_readers,
    beyond_memory,
    ageing,
    overload,
    neighbours,
    mixed_transactions,
    mass_ban,
    returning,
    newcomers,
    join_flood,
    store_outage,
    log_outage,
    pushers,
    bridge,
    crowded_merge,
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

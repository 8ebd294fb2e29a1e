//! Sync must treat resolution as given, so it may not even be able to import it.

use std::process::Command;

fn dependencies_of(package: &str) -> Vec<String> {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--edges=normal", "--prefix=none", "--package", package])
        .output()
        .expect("cargo runs");
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let lines = String::from_utf8(tree.stdout).expect("cargo prints UTF-8");
    lines.lines().skip(1).filter_map(|line| Some(line.split_once(' ')?.0.to_owned())).collect()
}

#[test]
fn nothing_that_serves_clients_can_reach_the_graph_or_the_resolver() {
    let reachable = dependencies_of("halyard-server");
    assert!(reachable.contains(&"halyard-answer".into()));
    for forbidden in ["halyard-graph", "halyard-partition", "ruma-state-res"] {
        assert!(!reachable.contains(&forbidden.into()), "it depends on {forbidden}");
    }
}

#[test]
fn the_simulator_shares_no_code_with_the_server() {
    let reachable = dependencies_of("halyard-sim");
    assert!(reachable.contains(&"ruma-state-res".into()));
    assert_eq!(reachable.iter().find(|name| name.starts_with("halyard")), None);
}

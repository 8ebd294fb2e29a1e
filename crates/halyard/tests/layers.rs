//! Sync must treat resolution as given, so it may not even be able to import it. Other layers are
//! held apart here too.

use std::{fs, path::Path, process::Command};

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

#[test]
fn imports_in_the_worker_go_one_way() {
    let below_all = ["backend", "cache", "offload", "published"];
    let layers: [(&str, &[&str]); 4] = [
        ("cache", &[]),
        ("load", &["shared"]),
        ("follow", &["shared", "load"]),
        ("answer", &["shared", "load"]),
    ];
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../sync/worker/src");
    let names = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let modules: Vec<_> =
        names(&source).map(|path| path.file_stem().unwrap().to_str().unwrap().to_owned()).collect();
    for (layer, below) in layers {
        for file in names(&source.join(layer)).filter(|path| path.is_file()) {
            let text = fs::read_to_string(&file).unwrap();
            let paths = text.split("crate::").skip(1).filter_map(|rest| rest.split(';').next());
            let words =
                paths.flat_map(|path| path.split(|c: char| !c.is_alphanumeric() && c != '_'));
            for used in words.filter(|word| modules.iter().any(|module| module == word)) {
                let is_allowed =
                    used == layer || below.contains(&used) || below_all.contains(&used);
                assert!(is_allowed, "{} uses {used}", file.display());
            }
        }
    }
}

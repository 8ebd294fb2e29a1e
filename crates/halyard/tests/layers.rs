//! Sync must treat resolution as given, so it may not even be able to import it. Other layers are
//! held apart here too.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
    process::Command,
};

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
fn what_reaches_other_servers_lies_below_the_endpoints() {
    let reachable = dependencies_of("halyard-sender");
    assert!(reachable.contains(&"halyard-peers".into()));
    assert!(reachable.contains(&"halyard-identity".into()));
    // Matrix's endpoints are built on this crate.
    assert!(!reachable.contains(&"halyard-http".into()));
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

#[test]
fn the_modules_of_federation_import_each_other_in_no_circle() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../api/federation/src");
    let entries = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut imports = BTreeMap::<String, BTreeSet<String>>::new();
    for path in entries(&source) {
        let module = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let files = if path.is_dir() { entries(&path).collect() } else { vec![path] };
        let used = files.iter().flat_map(|file| modules_used(&fs::read_to_string(file).unwrap()));
        imports.entry(module.clone()).or_default().extend(used.filter(|used| *used != module));
    }
    assert!(imports["transaction"].contains("inbox") && imports["inbox"].contains("judge"));
    let lowest = |left: &BTreeMap<String, BTreeSet<String>>| {
        let found = left.iter().find(|(_, used)| used.iter().all(|it| !left.contains_key(it)));
        found.map(|(module, _)| module.clone())
    };
    while let Some(module) = lowest(&imports) {
        imports.remove(&module);
    }
    assert!(imports.is_empty(), "there is a circle among these: {imports:?}");
}

/// The first name of each path under `crate::`, outside comments.
fn modules_used(text: &str) -> Vec<String> {
    let code: String = text.lines().filter(|line| !line.trim().starts_with("//")).collect();
    let mut modules = Vec::new();
    for paths in code.split("crate::").skip(1) {
        let mut depth = 0;
        for (at, sign) in paths.char_indices() {
            depth += i32::from(sign == '{') - i32::from(sign == '}');
            if at == 0 || depth == 1 && sign == ',' {
                let path = paths[at..].trim_start_matches(['{', ',', ' ']);
                modules
                    .push(path.chars().take_while(|c| c.is_alphanumeric() || *c == '_').collect());
            }
            if depth == 0 {
                break;
            }
        }
    }
    modules
}

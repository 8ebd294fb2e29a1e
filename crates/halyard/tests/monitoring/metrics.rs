//! The code, the help texts, the manual, the dashboard and the alert rules all name the same metrics.

use std::{
    collections::BTreeSet,
    fs,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use halyard_sim::Dialect;

use crate::Stage;

const MANUAL: &str = include_str!("../../../../docs/monitoring.md");
const HELP: &str = include_str!("../../../api/status/src/help.txt");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana-dashboard.json");
const ALERTS: &str = include_str!("../../../../deploy/prometheus/alerts.yml");

fn names(text: &str) -> BTreeSet<String> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with("halyard_")).map(str::to_owned).collect()
}

/// The names that are given to a metric macro anywhere under `path`.
fn emitted(path: &Path) -> Result<BTreeSet<String>> {
    let mut found = BTreeSet::new();
    for entry in fs::read_dir(path)? {
        let path = entry?.path();
        if path.is_dir() {
            found.extend(emitted(&path)?);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let source: String = fs::read_to_string(path)?.split_whitespace().collect();
            let calls = ["counter", "gauge", "histogram"].map(|kind| format!("{kind}!(\""));
            let rests = calls.iter().flat_map(|call| source.split(call).skip(1));
            found.extend(rests.filter_map(|rest| rest.split('"').next()).flat_map(names));
        }
    }
    Ok(found)
}

#[test]
fn the_manual_and_the_help_texts_list_exactly_the_metrics_that_the_code_emits() -> Result<()> {
    let emitted = emitted(&Path::new(env!("CARGO_MANIFEST_DIR")).join(".."))?;
    for (file, text) in [("docs/monitoring.md", MANUAL), ("help.txt", HELP)] {
        let listed = names(text);
        let differing: Vec<_> = emitted.symmetric_difference(&listed).collect();
        assert!(differing.is_empty(), "in only one of the code and {file}: {differing:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_live_scrape_has_every_metric_that_the_dashboard_and_the_alerts_name() -> Result<()> {
    let stage = Stage::new(&[]).await?;
    stage.ann.syncer(Dialect::StateAfter, false).sync().await?;
    let all_rooms =
        serde_json::json!({ "namespaces": { "rooms": [{ "regex": "!", "exclusive": false }] } });
    let _bridge = halyard_sim::Bridge::add(&stage.server, "irc", all_rooms).await?;
    stage.close_room().await?;
    let wanted = &names(DASHBOARD) | &names(ALERTS);
    // Some gauges are sampled every few seconds.
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let scrape = stage.get("metrics")?.send().await?.error_for_status()?.text().await?;
        let missing = &wanted - &names(&scrape);
        if missing.is_empty() {
            assert!(scrape.contains("halyard_room_tips_bucket{le=\"2\"} 1\n"), "{scrape}");
            for name in scrape.lines().filter_map(|line| line.strip_prefix("# TYPE ")) {
                let name = name.split(' ').next().unwrap_or_default();
                assert!(scrape.contains(&format!("# HELP {name} ")), "{name} has no help text");
            }
            return Ok(());
        }
        assert!(Instant::now() < deadline, "never scraped: {missing:?}");
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

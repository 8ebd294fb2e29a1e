//! The process's one metrics recorder.

use std::sync::LazyLock;

use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};

const SECONDS: [f64; 15] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0];
/// Fewer, since each endpoint has them all.
const REQUEST_SECONDS: [f64; 8] = [0.005, 0.025, 0.05, 0.1, 0.25, 1.0, 2.5, 10.0];
const TIPS: [f64; 9] = [2.0, 5.0, 10.0, 20.0, 50.0, 100.0, 200.0, 500.0, 1000.0];

/// Prometheus sees no increase when a counter appears, so those of rare trouble start at zero.
const RARE: [&str; 8] = [
    "halyard_disk_set_aside_total",
    "halyard_federation_payloads_dropped_total",
    "halyard_federation_send_failures_total",
    "halyard_feed_restarts_total",
    "halyard_feed_stalls_total",
    "halyard_partition_overloaded_total",
    "halyard_replica_leaderships_total",
    "halyard_sync_bodies_lost_total",
];
/// A line for each metric: its name, a space and its help text.
const HELP: &str = include_str!("help.txt");
const REFUSALS: [&str; 5] = ["408", "413", "429", "431", "503"];

pub(crate) static RECORDER: LazyLock<PrometheusHandle> = LazyLock::new(|| {
    let recorder = PrometheusBuilder::new()
        .set_buckets(&SECONDS)
        .and_then(|builder| builder.set_buckets_for_metric(Matcher::Suffix("_tips".into()), &TIPS))
        .and_then(|builder| {
            builder.set_buckets_for_metric(
                Matcher::Suffix("_request_seconds".into()),
                &REQUEST_SECONDS,
            )
        })
        .and_then(PrometheusBuilder::install_recorder)
        .expect("the buckets are valid, and nothing else installs a recorder");
    for (name, help) in HELP.lines().filter_map(|line| line.split_once(' ')) {
        // The exporter files descriptions by name alone, whatever the metric's kind.
        metrics::describe_gauge!(name, help);
    }
    RARE.into_iter().for_each(|name| metrics::counter!(name).increment(0));
    for status in REFUSALS {
        metrics::counter!("halyard_refusals_total", "status" => status).increment(0);
    }
    recorder
});

/// Call this before starting anything else: busy paths look their metrics up only once.
pub fn start_recording() {
    LazyLock::force(&RECORDER);
}

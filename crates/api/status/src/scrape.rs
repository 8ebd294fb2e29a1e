//! Reads figures back from our own scrapes, since the recorder shows them in no other form.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub fn gauge(scrape: &str, name: &str) -> Option<u64> {
    scrape.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

/// Upper bounds, in seconds: the edges of the buckets that hold the percentiles.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    pub median: f64,
    pub p99: f64,
}

impl Latency {
    /// `None` if the histogram had no sample between the two scrapes.
    pub fn between(earlier: &str, later: &str, histogram: &str) -> Option<Self> {
        let before = buckets(earlier, histogram);
        let mut gained: Vec<(f64, u64)> = buckets(later, histogram)
            .into_iter()
            .filter_map(|(edge, count)| {
                Some((edge.parse().ok()?, count - before.get(edge).unwrap_or(&0)))
            })
            .collect();
        gained.sort_by(|a, b| a.0.total_cmp(&b.0));
        let total = gained.last().map(|(_, all)| *all).filter(|all| *all > 0)?;
        let edge = |percent| gained.iter().find(|(_, below)| below * 100 >= total * percent);
        Some(Self { median: edge(50)?.0, p99: edge(99)?.0 })
    }
}

/// The count up to each edge, summed over the histogram's labels.
fn buckets<'a>(scrape: &'a str, histogram: &str) -> BTreeMap<&'a str, u64> {
    let bucket = |line: &'a str| {
        let labels = line.strip_prefix(histogram)?.strip_prefix("_bucket{")?;
        let (edge, count) = labels.rsplit_once("le=\"")?.1.split_once("\"} ")?;
        Some((edge, count.parse::<u64>().ok()?))
    };
    let mut counts = BTreeMap::new();
    for (edge, count) in scrape.lines().filter_map(bucket) {
        *counts.entry(edge).or_default() += count;
    }
    counts
}

#[cfg(test)]
mod tests {
    use metrics_exporter_prometheus::PrometheusBuilder;

    use super::*;

    #[test]
    fn only_samples_between_the_scrapes_count_whatever_their_labels() {
        let recorder = PrometheusBuilder::new().set_buckets(&[0.1, 2.0, 10.0]).unwrap();
        let recorder = recorder.build_recorder();
        let scrape_after = |kind: &'static str, seconds: f64, times| {
            metrics::with_local_recorder(&recorder, || {
                metrics::histogram!("took", "kind" => kind).record_many(seconds, times);
            });
            recorder.handle().render()
        };
        let earlier = scrape_after("a", 60.0, 1000);
        scrape_after("a", 0.05, 90);
        let later = scrape_after("b", 5.0, 10);
        let expected = Latency { median: 0.1, p99: 10.0 };
        assert_eq!(Latency::between(&earlier, &later, "took"), Some(expected));
        assert_eq!(Latency::between(&later, &later, "took"), None);
        assert_eq!(Latency::between("", &earlier, "took").unwrap().median, f64::INFINITY);
    }
}

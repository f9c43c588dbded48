//! The alert rules against a running cluster's metrics, and against the runbook.

use crate::cluster::{Cluster, eventually};

const RULES: &str = include_str!("../../../../deploy/alerts.yml");

#[test]
fn every_metric_that_a_rule_names_exists() {
    let cluster = Cluster::start();
    let token = cluster.token("viewer");
    let words = RULES.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("nordlicht_")).collect();
    assert!(names.len() > 20);
    for name in names {
        eventually(name, || {
            cluster.http("GET /metrics", &token).1.contains(&format!("# TYPE {name} ")).then_some(())
        });
    }
    let metrics = cluster.http("GET /metrics", &token).1;
    let mut seen = std::collections::BTreeSet::new();
    let mut series =
        metrics.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.split(' ').next());
    assert_eq!(series.find(|series| !seen.insert(*series)), None, "Prometheus drops a repeated series");
}

#[test]
fn the_runbook_has_an_entry_for_each_rule() {
    let alerts = RULES.lines().filter_map(|line| line.trim().strip_prefix("- alert: "));
    let entries =
        include_str!("../../../../docs/runbook.md").lines().filter_map(|line| line.strip_prefix("## "));
    assert_eq!(alerts.collect::<Vec<_>>(), entries.collect::<Vec<_>>());
}

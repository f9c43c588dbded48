//! What a viewer's token shows, field by field.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::cluster::{Cluster, eventually};

/// The names of the schemas that `part` of the OpenAPI document refers to, at any depth.
fn gather(document: &Value, part: &Value, names: &mut BTreeSet<String>) {
    if let Some((_, name)) = part["$ref"].as_str().and_then(|it| it.rsplit_once('/'))
        && names.insert(name.to_owned())
    {
        gather(document, &document["components"]["schemas"][name], names);
    }
    let inner =
        part.as_array().into_iter().flatten().chain(part.as_object().into_iter().flat_map(|it| it.values()));
    inner.for_each(|it| gather(document, it, names));
}

#[test]
fn every_field_that_a_viewer_can_get_is_on_the_list() {
    let cluster = Cluster::start();
    let viewer = cluster.token("viewer");
    let document: Value = serde_json::from_str(&cluster.http("GET /openapi.json", &viewer).1).unwrap();
    let mut schemas = BTreeSet::new();
    for (path, route) in document["paths"].as_object().unwrap() {
        let is_refused = || cluster.http(&format!("GET {}", path.replace("{id}", "0")), &viewer).0 == 403;
        if route["get"].is_object() && (path.ends_with("/live") || !is_refused()) {
            gather(&document, &route["get"]["responses"]["200"], &mut schemas);
        }
    }
    let listed = include_str!("viewer-fields.txt").lines().filter(|line| !line.starts_with('#'));
    let listed = BTreeSet::from_iter(
        listed
            .filter_map(|line| line.split_once(": "))
            .flat_map(|(schema, fields)| fields.split(' ').map(move |field| format!("{schema}.{field}"))),
    );
    let fields = schemas.iter().flat_map(|name| {
        let schema = &document["components"]["schemas"][name];
        let parts = schema["allOf"].as_array().into_iter().flatten().chain([schema]);
        let fields = parts.filter_map(|part| part["properties"].as_object()).flat_map(|it| it.keys());
        fields.map(move |field| format!("{name}.{field}"))
    });
    let unlisted = Vec::from_iter(fields.filter(|field| !listed.contains(field)));
    assert!(unlisted.is_empty(), "can these show a household? See viewer-fields.txt: {unlisted:?}");
}

#[test]
fn a_viewer_gets_no_stored_energy_no_limited_feeder_and_no_exact_shortfall() {
    let cluster = Cluster::start();
    let (viewer, analyst) = (cluster.token("viewer"), cluster.token("analyst"));
    cluster.run("default-limit --w-per-device 4 --force");
    let from = nordlicht_api::moment::text((cluster.client.nodes().unwrap().time / 900_000 + 4) * 900_000);
    let sold = cluster.dir().join("sold.csv");
    std::fs::write(&sold, format!("region,product,from,mw\n0,fcr_n,{from},50.012345\n")).unwrap();
    cluster.run(&format!("schedule load {} --force", sold.display()));
    let get = |path: &str, token: &str, is_ready: fn(&Value) -> bool| {
        eventually(path, || {
            serde_json::from_str(&cluster.http(&format!("GET {path}"), token).1).ok().filter(is_ready)
        })
    };
    let is_rounded = |shortfall: &Value| shortfall["up_w"].as_i64().unwrap() % 100_000 == 0;

    get("/v1/regions/0", &analyst, |it| it["energy"].is_object() && it["limited_feeders"][0].is_object());
    let region = get("/v1/regions/0", &viewer, |it| it["schedule"]["next_shortfall"].is_object());
    assert!(region["energy"].is_null() && region["limited_feeders"][0].is_null(), "{region}");
    assert!(is_rounded(&region["schedule"]["next_shortfall"]), "{region}");
    assert!(is_rounded(&get("/v1/schedule", &viewer, |it| it["shortfalls"][0].is_object())["shortfalls"][0]));
    let page =
        get("/v1/commands?from=-2s", &viewer, |it| it["commands"][0]["limited_feeders"].as_u64() > Some(0));
    assert!(page["commands"][0]["limits"][0].is_null(), "{page}");

    let metrics = eventually("the count of limited feeders", || {
        let metrics = cluster.http("GET /metrics", &viewer).1;
        let has_count =
            |line: &str| line.starts_with("nordlicht_region_limited_feeders{") && !line.ends_with(" 0");
        metrics.lines().any(has_count).then_some(metrics)
    });
    assert!(metrics.contains("region_endurance_low") && !metrics.contains("_joules"));

    // A stop ends the relief, and not the marks.
    cluster.run("emergency-stop");
    get("/v1/regions/0", &analyst, |it| {
        it["armed"] == false && it["marked_loads"][0]["mark"] == "overloaded"
    });
    let region =
        get("/v1/regions/0", &viewer, |it| it["withheld_feeders"]["marked"]["overloaded"].as_u64() > Some(0));
    assert_eq!(region["marked_loads"], Value::Array(Vec::new()));
    eventually("the mark in the status and the metrics", || {
        let is_raised = |line: &str| {
            line.contains(r#"_marked_loads{region="0",mark="overloaded"}"#) && !line.ends_with(" 0")
        };
        let is_counted = cluster.http("GET /metrics", &viewer).1.lines().any(is_raised);
        (is_counted && cluster.run("status").contains("Region 0: OVERLOADED feeders ")).then_some(())
    });
}

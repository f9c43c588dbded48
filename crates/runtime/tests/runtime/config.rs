use std::fs;
use std::os::unix::fs::PermissionsExt;

use nordlicht_runtime::{NodeSpec, free_port};

use crate::*;

const EXAMPLE: &str = include_str!("../../../../deploy/cluster.toml");

fn load(text: &str) -> anyhow::Result<ClusterSpec> {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("c.toml"), text).unwrap();
    ClusterSpec::load(&folder.path().join("c.toml"))
}

#[test]
fn a_mistake_in_the_cluster_file_is_named_with_its_line() {
    let mistakes = [
        ("regions = 12", "regoins = 12", "unknown field `regoins`", "regions = 12"),
        ("regions = 12", "regions = 12\nids = [7, 7]", "`ids` has 2 entries, 1 of them distinct", "[fleet]"),
        ("regions = 12", "regions = 0", "`regions` (0) must be", "[fleet]"),
        ("full_mhz = 200", "full_mhz = 20", "must exceed", "[droop]"),
        ("readings_age_s = 604_800", "readings_age_s = 5", "at least 600", "[retention]"),
        ("\"gateway:1\"", "\"gatway:1\"", "is not a node", "\"gateway:1\""),
        ("\"gateway:1\"", "\"gateway:0\"", "listed twice", "[[node]]\nid = \"gateway:1\""),
        ("10.0.2.21:7000", "10.0.1.21:7000", "gateway:0 has already", "[[node]]\nid = \"gateway:1\""),
        ("10.0.2.21:7000", "0.0.0.0:7000", "can't reach", "[[node]]\nid = \"gateway:1\""),
        ("public = \"10.1.2.21:7100\"", "", "needs `public`", "[[node]]\nid = \"gateway:1\""),
        ("\"south\"", "\"North \"", "two sites", "[[node]]\nid = \"coordinator:1\""),
        ("10.1.0.0/16", "10.9.0.0/16", "leaves out", "[[concentrator]]"),
        ("\"harbour\"", "\"../x\"", "names a file", "[[concentrator]]"),
    ];
    for (right, wrong, cause, place) in mistakes {
        let line = 1 + EXAMPLE[..EXAMPLE.find(place).unwrap()].matches('\n').count();
        let error = load(&EXAMPLE.replacen(right, wrong, 1)).unwrap_err().to_string();
        assert!(error.contains(&format!("c.toml:{line}: ")) && error.contains(cause), "{wrong}: {error}");
    }
}

#[test]
fn the_example_keeps_what_it_says_and_a_size_that_does_not_is_named() {
    let outlook = load(EXAMPLE).unwrap().outlook(None);
    assert_eq!([outlook.warnings, outlook.faults].concat(), [""; 0]);
    assert!(outlook.notes[0].contains("7 days of readings take 3.6 TB"), "{:?}", outlook.notes);
    let small = EXAMPLE.replace("5_500_000_000_000", "2_000_000_000_000\nhistory_bytes = 100_000_000_000");
    let warnings =
        load(&small.replace("feeders = 600", "feeders = 2400")).unwrap().outlook(Some(4_000_000)).warnings;
    assert!(warnings[0].starts_with("`readings_bytes` lasts 23.7 hours, not the 7 days"), "{warnings:?}");
    assert!(
        warnings.iter().any(|it| it.starts_with("`history_bytes` leaves 200 ms windows")),
        "{warnings:?}"
    );
}

#[test]
fn a_size_lasts_as_long_as_on_the_fullest_gateway_and_small_feeders_pack_worse() {
    let mut spec = load(&EXAMPLE.replace("5_500_000_000_000", "54_000")).unwrap();
    // Sealed, each takes 30 bytes a second, and two of the three gateways hold three.
    spec.fleet = nordlicht_runtime::Fleet::numbered(vec![2; 4], 1);
    let notes = spec.outlook(None).notes;
    assert!(notes[0].ends_with("`readings_bytes` lasts 9.8 minutes"), "{notes:?}");
}

#[test]
fn gateways_that_could_not_carry_the_fleet_without_a_site_are_named() {
    let outlook = load(EXAMPLE).unwrap().outlook(Some(4_000_000));
    let has = |lines: &[String], text| lines.iter().any(|line| line.contains(text));
    assert!(
        has(&outlook.notes, "each of 2 gateways needs about 3.5 cores and 3.6 Gbit/s"),
        "{:?}",
        outlook.notes
    );
    assert!(has(&outlook.warnings, "3 gateways are too few for 4000000 devices; have at least 11"));
    assert!(has(&outlook.warnings, "3 relays are too few for 4000000 devices; have at least 12"));
    // Five eighths of 12 regions' votes, and of the allowances of 2,400 concentrators.
    assert!(has(&outlook.notes, "a relay at most 367500 datagrams a second and 849000 more at once"));
}

#[test]
fn a_site_that_the_cluster_cannot_lose_is_named() {
    for (node, harm) in
        [("coordinator:1", "no lease"), ("gateway:1", "no reading"), ("controller:1", "no device")]
    {
        let moved =
            EXAMPLE.replace(&format!("{node}\"\nsite = \"south"), &format!("{node}\"\nsite = \"north"));
        let faults = load(&moved).unwrap().outlook(None).faults;
        assert!(
            faults.len() == 1 && faults[0].starts_with("site north") && faults[0].contains(harm),
            "{faults:?}"
        );
    }
    let two_sites = load(&EXAMPLE.replace("west", "north")).unwrap().outlook(Some(100_000));
    assert_eq!((two_sites.faults.len(), two_sites.warnings.len()), (0, 2));
}

#[test]
fn each_node_gets_only_its_roles_secrets() {
    let cluster = Cluster::of(&load(EXAMPLE).unwrap());
    let token_key = hex::encode(cluster.dir.token_signing_key().to_bytes());
    for node in &cluster.dir.spec.nodes {
        let NodeConfig { secrets, secrets_file, data, .. } = cluster.config(node.id);
        let has = [
            secrets.telemetry_key().is_ok(),
            secrets.control_key().is_ok(),
            secrets.signing_key().is_ok(),
            secrets.api_tls().is_ok(),
        ];
        assert_eq!(
            has,
            [Role::Gateway, Role::Relay, Role::Controller, Role::Aggregator].map(|role| role == node.id.role)
        );
        assert_eq!(secrets_file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(
            !secrets_file.starts_with(data)
                && !fs::read_to_string(secrets_file).unwrap().contains(&token_key)
        );
    }
    assert_eq!(cluster.dir.api_urls()[0], "https://10.2.1.41:8443");
}

#[test]
fn exposed_misplaced_or_damaged_secrets_are_refused_without_being_quoted() {
    let cluster = Cluster::new();
    let path = cluster.config(GATEWAY).secrets_file;
    let error = || format!("{:#}", NodeConfig::load(&cluster.dir.config_path(GATEWAY)).unwrap_err());
    let key = hex::encode(cluster.dir.telemetry_key().0);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&key, &key[1..])).unwrap();
    assert!(error().contains("secrets.toml:4: ") && !error().contains(&key[1..]), "{}", error());
    fs::copy(cluster.config(OTHER_GATEWAY).secrets_file, &path).unwrap();
    assert!(error().contains("names another node"));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(error().contains("chmod 600"));
    provision(&cluster.dir.spec, &cluster.dir.path).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    provision(&cluster.dir.spec, &cluster.dir.path).unwrap();
    cluster.config(GATEWAY);
}

#[test]
fn init_refuses_to_lose_the_keys_or_to_change_the_past() {
    let cluster = Cluster::new();
    let (spec, dir) = (&cluster.dir.spec, &cluster.dir.path);
    assert_eq!(ClusterDir::open(dir).unwrap().spec, *spec);
    let larger = ClusterSpec { fleet: Fleet::numbered(vec![5, 5], 1), ..spec.clone() };
    assert!(provision(&larger, dir).err().unwrap().to_string().contains("first start"));
    fs::remove_file(dir.join("admin/keys.toml")).unwrap();
    assert!(provision(spec, dir).err().unwrap().to_string().contains("restore it"));
}

#[test]
fn a_cluster_is_formed_with_the_nodes_of_the_last_init_and_only_by_the_coordinators_of_the_first() {
    let cluster = Cluster::new();
    let (mut spec, later) = (cluster.dir.spec.clone(), Role::Coordinator.node(7));
    let peer = ([127, 0, 0, 1], free_port().unwrap()).into();
    spec.nodes.push(NodeSpec { id: later, peer, public: None, listen: None, xdp: None, site: None });
    spec.nodes.iter_mut().for_each(|node| node.site = Some(format!("new-{}", node.id.index)));
    let dir = provision(&spec, &cluster.dir.path).unwrap();
    let described = spec.nodes.iter().map(|node| (node.id, node.info())).collect();
    assert_eq!(cluster.config(COORDINATOR).initial().unwrap().nodes(), described);
    let may_form = |id| dir.data_path(id).join(nordlicht_runtime::FORM_CLUSTER).exists();
    assert_eq!([COORDINATOR, later].map(may_form), [true, false]);
}

#[test]
fn rotating_tokens_or_the_api_leaves_the_devices_keys() {
    let cluster = Cluster::new();
    ClusterDir::rotate(&cluster.dir.path, nordlicht_runtime::Rotated::Tokens, |_| Ok(())).unwrap();
    ClusterDir::rotate(&cluster.dir.path, nordlicht_runtime::Rotated::Api, |_| Ok(())).unwrap();
    let (old, new) = (&cluster.dir, ClusterDir::open(&cluster.dir.path).unwrap());
    assert!(new.api_ca_pem() != old.api_ca_pem() && new.token_signing_key() != old.token_signing_key());
    assert!(new.control_key() == old.control_key() && new.command_public_key() == old.command_public_key());
    let trusted = cluster.config(COORDINATOR).secrets.token_public_key().unwrap();
    assert_eq!(trusted, new.token_signing_key().verifying_key());
}

#[test]
fn a_folder_from_before_key_lists_opens_and_gains_a_root_key_with_no_other_change() {
    let cluster = Cluster::new();
    let (dir, relay) = (&cluster.dir, cluster.dir.node_path(Role::Relay.node(0)).join("secrets.toml"));
    let (keys, secrets) = (dir.path.join("admin/keys.toml"), fs::read_to_string(&relay).unwrap());
    let mut table: toml::Table = fs::read_to_string(&keys).unwrap().parse().unwrap();
    table.remove("key_list").unwrap();
    fs::write(&keys, table.to_string()).unwrap();
    assert!(ClusterDir::open(&dir.path).unwrap().factory_keys().is_err());

    let nordlicht_runtime::FactoryKeys { root, list, .. } =
        provision(&dir.spec, &dir.path).unwrap().factory_keys().unwrap();
    assert_eq!(list.verify(&root), Ok([dir.command_public_key(); 2]));
    assert!(!secrets.contains("key_list") && fs::read_to_string(&relay).unwrap() == secrets);
}

#[test]
fn orders_need_no_cluster_file() {
    let cluster = Cluster::new();
    let file = cluster.dir.path.join("cluster.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("127.0.0.1", "127.0.0.2")).unwrap();
    assert_ne!(ClusterSpec::load(&file).unwrap(), cluster.dir.spec);
    assert_eq!(ClusterDir::open(&cluster.dir.path).unwrap().spec, cluster.dir.spec);
    fs::remove_file(file).unwrap();
    assert_eq!(ClusterDir::open(&cluster.dir.path).unwrap().spec, cluster.dir.spec);
    assert!(ClusterDir::open_edited(&cluster.dir.path).is_err());
}

#[test]
fn a_file_of_keys_that_is_cut_at_any_byte_is_refused() {
    let cluster = Cluster::new();
    let loads = || NodeConfig::load(&cluster.dir.config_path(CONTROLLER)).is_ok();
    let opens = || ClusterDir::open(&cluster.dir.path).is_ok();
    let (secrets, keys) = (cluster.config(CONTROLLER).secrets_file, cluster.dir.path.join("admin/keys.toml"));
    for (path, is_taken) in [(secrets, &loads as &dyn Fn() -> bool), (keys, &opens)] {
        let (whole, file) =
            (fs::read_to_string(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
        for len in (0..whole.len()).rev() {
            file.set_len(len as u64).unwrap();
            assert!(!is_taken(), "{len} of the {} bytes of {}", whole.len(), path.display());
        }
        // Without the comments, as earlier releases read and write it.
        fs::write(&path, whole.parse::<toml::Table>().unwrap().to_string()).unwrap();
        assert!(is_taken());
    }
}

#[test]
fn following_the_advice_on_disks_ends_the_warning() {
    for devices in (100_000..4_000_000).step_by(123_457) {
        let warning = |bytes: f64| {
            let spec = load(&EXAMPLE.replace("5_500_000_000_000", &format!("{bytes:.0}"))).unwrap();
            spec.outlook(Some(devices)).warnings.into_iter().find(|it| it.contains("`readings_bytes`"))
        };
        let first = warning(1e11).unwrap();
        let (number, unit) = first.split_once("raise it to ").unwrap().1.split_once(' ').unwrap();
        let advised = number.parse::<f64>().unwrap() * if unit.starts_with("TB") { 1e12 } else { 1e9 };
        assert_eq!(warning(advised), None, "{first}");
        assert!(warning(advised * 0.995).is_none_or(|it| !it.contains("lasts 7 days")));
    }
}

//! What `init` and `rotate` do when they fail, or are given a slip.

use std::fs;

use nordlicht_core::Role;
use nordlicht_runtime::ClusterDir;

use crate::{edit, fails, init, node_table, nordlicht, succeeds};

#[test]
fn a_rotation_that_fails_is_finished_by_the_next_run_and_not_passed_over() {
    let (folder, _) = init();
    let (folder, obstacle) = (folder.path(), folder.path().join("dir/nodes/relay-1/node.new"));
    for keys in ["links", "command", "api", "tokens"] {
        fs::remove_file(obstacle.with_extension("toml")).unwrap();
        fs::create_dir(&obstacle).unwrap();
        for _ in 0..3 {
            assert!(
                fails(folder, &format!("rotate {keys} --dir dir")).contains("run the same command again")
            );
        }
        fs::remove_dir(&obstacle).unwrap();
        let printed = succeeds(folder, &format!("rotate {keys} --dir dir"));
        assert!(keys == "tokens" || printed.starts_with("Step 1"), "{printed}");
    }
    assert_eq!(ClusterDir::open(&folder.join("dir")).unwrap().former_token_keys().count(), 1);
    assert!(succeeds(folder, "rotate command --dir dir").starts_with("Step 2"));
}

#[test]
fn a_step_of_the_command_key_that_is_taken_again_from_a_backup_gives_the_same_list() {
    let (folder, _) = init();
    let (folder, keys) = (folder.path(), folder.path().join("dir/admin/keys.toml"));
    let backup = fs::read(&keys).unwrap();
    let [first, again] = [(); 2].map(|()| {
        fs::write(&keys, &backup).unwrap();
        succeeds(folder, "rotate command --dir dir");
        fs::read_to_string(folder.join("dir/nodes/relay-0/secrets.toml")).unwrap()
    });
    assert!(first.contains("key_list") && first == again);
}

#[test]
fn only_the_removal_of_a_tunnel_changes_the_name_that_new_devices_ask_for() {
    let (folder, _) = init();
    let (folder, file) = (folder.path(), folder.path().join("c.toml"));
    let plain = fs::read_to_string(&file).unwrap();
    let [first, added, removed, again] = [&[1][..], &[1, 2], &[2], &[2]].map(|tunnels| {
        let table = |it| format!("[[tunnel]]\nname = \"t{it}\"\npublic = \"127.0.0.1:{it}\"\n");
        fs::write(&file, plain.clone() + &String::from_iter(tunnels.iter().map(table))).unwrap();
        let restarts = succeeds(folder, "init c.toml --dir dir").contains("restart it");
        let keys: serde_json::Value =
            serde_json::from_str(&succeeds(folder, "device-keys --dir dir 0")).unwrap();
        (keys["tunnel_name"].as_str().unwrap().to_owned(), restarts)
    });
    assert!(first == added && !added.1);
    assert!(removed.0 != added.0 && removed.1 && again == (removed.0, false));
}

#[test]
fn a_second_run_ends_the_trust_in_a_replaced_api_authority() {
    let (folder, _) = init();
    let trusted = || ClusterDir::open(&folder.path().join("dir")).unwrap().api_authorities_pem();
    let old = trusted();
    succeeds(folder.path(), "rotate api --dir dir");
    let new = trusted().strip_suffix(&old).unwrap().to_owned();
    succeeds(folder.path(), "rotate api --dir dir");
    assert_eq!(trusted(), new);
}

#[test]
fn a_size_limit_in_the_wrong_unit_needs_force() {
    for limit in ["readings_bytes = 22", "readings_bytes = 1", "history_bytes = 22000"] {
        let (folder, _) = init();
        let folder = folder.path();
        edit(&folder.join("c.toml"), |text| format!("[retention]\n{limit}\n{text}"));
        fs::copy(folder.join("c.toml"), folder.join("dir/cluster.toml")).unwrap();
        for arguments in ["init c.toml --dir dir", "rotate links --dir dir", "config check dir/cluster.toml"]
        {
            assert!(fails(folder, arguments).contains("--force"), "{limit}: {arguments}");
        }
        assert!(
            !fs::read_to_string(folder.join("dir/nodes/coordinator-0/node.toml")).unwrap().contains(limit)
        );
        succeeds(folder, "init c.toml --dir dir --force");
        succeeds(folder, "init c.toml --dir dir");
        assert!(fails(folder, "init c.toml --dir new").contains("--force"), "{limit}: a new cluster");
    }
}

#[test]
fn more_ids_than_systemd_loads_need_force() {
    let (folder, _) = init();
    let fleet = format!(
        "data_root = \"/var/lib/nordlicht\"\n[fleet]\ndevices = 120000\nids = {:?}",
        Vec::from_iter(4_000_000..4_120_000)
    );
    edit(&folder.path().join("c.toml"), |text| text.replace("[fleet]", &fleet));
    assert!(fails(folder.path(), "init c.toml --dir new").contains("systemd loads 1 MB"));
}

#[test]
fn a_concentrator_takes_a_later_feeder_and_a_faulty_edit_blocks_no_subcommand() {
    let (folder, _) = init();
    let table = "[[concentrator]]\nname = \"a\"\nlisten = \"127.0.0.1:7300\"\nfeeders = [6]\nservers = [\"127.0.0.0/8\"]\n";
    edit(&folder.path().join("c.toml"), |text| text + table);
    succeeds(folder.path(), "init c.toml --dir dir");
    edit(&folder.path().join("dir/cluster.toml"), |text| text + "nonsense");
    succeeds(folder.path(), "token --role operator --dir dir");
    fails(folder.path(), "rotate links --dir dir");
}

#[test]
fn no_error_quotes_a_key() {
    let key = "0123456789abcdef".repeat(4);
    for line in [
        format!("former_tokens = \"{key}\""),
        "former_tokens = \"0123456789\"".to_owned(),
        format!("{key} = 1"),
    ] {
        let (folder, _) = init();
        edit(&folder.path().join("dir/admin/keys.toml"), |text| {
            format!("{line}\n{}", text.replace("former_tokens = []", ""))
        });
        let complaint = fails(folder.path(), "token --role viewer --dir dir");
        assert!(complaint.contains("keys.toml:1: ") && !complaint.contains("0123456789"), "{complaint}");
    }
}

#[test]
fn gateways_can_have_an_archive_key_of_their_own() {
    let (folder, _) = init();
    edit(&folder.path().join("c.toml"), |text| text + "[archive]\nurl = \"http://127.0.0.1:1/bucket\"\n");
    let keys = [
        ("KEY_ID", "all"),
        ("SECRET", "may-delete"),
        ("GATEWAY_KEY_ID", "few"),
        ("GATEWAY_SECRET", "may-put"),
    ];
    let variables = keys.map(|(name, value)| (format!("NORDLICHT_ARCHIVE_{name}"), value));
    assert!(
        nordlicht(folder.path(), "init c.toml --dir dir").envs(variables).output().unwrap().status.success()
    );
    for (node, has, lacks) in
        [("gateway-0", "may-put", "may-delete"), ("aggregator-0", "may-delete", "may-put")]
    {
        let secrets =
            fs::read_to_string(folder.path().join(format!("dir/nodes/{node}/secrets.toml"))).unwrap();
        assert!(secrets.contains(has) && !secrets.contains(lacks), "{node}");
    }
}

#[test]
fn what_a_later_step_would_refuse_is_refused_at_once() {
    let (folder, _) = init();
    let (folder, more) = (folder.path(), (3..9).map(|index| node_table(Role::Coordinator.node(index))));
    let text = fs::read_to_string(folder.join("c.toml")).unwrap();
    let mistakes = [
        (text.clone() + &String::from_iter(more), "use at most 7"),
        (format!("{text}site = {:?}", "x".repeat(70)), "over 64 bytes"),
        (format!("api_names = [\"müller.de\"]\n{text}"), "Punycode"),
    ];
    for (text, complaint) in mistakes {
        fs::write(folder.join("c.toml"), text).unwrap();
        for arguments in ["config check c.toml", "init c.toml --dir new"] {
            assert!(fails(folder, arguments).contains(complaint), "{arguments}: {complaint}");
        }
    }
}

#[test]
fn sites_that_only_look_different_need_force_and_a_host_name_is_explained() {
    let (folder, _) = init();
    let (folder, file) = (folder.path(), folder.path().join("c.toml"));
    let clean = fs::read_to_string(&file).unwrap();
    let with = |peers: [&str; 2], sites: [&str; 2]| {
        let relay = |it: usize| {
            let (id, peer, site) = (8 + it, peers[it], sites[it]);
            format!(
                "[[node]]\nid = \"relay:{id}\"\npeer = \"{peer}\"\npublic = \"127.0.0.9:{id}\"\nsite = \"{site}\"\n"
            )
        };
        fs::write(&file, format!("{clean}\n{}{}", relay(0), relay(1))).unwrap();
    };
    let peers = ["127.0.0.9:1", "127.0.0.9:2"];
    for sites in [["far", "far."], ["far", "ｆａｒ"], ["far-1", "Far 1"]] {
        with(peers, sites);
        assert!(fails(folder, "init c.toml --dir dir").contains("count as two sites"), "{sites:?}");
    }
    with(["localhost", peers[1]], ["far", "far"]);
    assert!(fails(folder, "init c.toml --dir dir").contains("a known host, and a port"));
    with(peers, ["far-1-12", "far-11-2"]);
    succeeds(folder, "init c.toml --dir dir");
}

#[test]
fn another_archive_or_none_needs_force_also_for_a_rotation() {
    let (folder, _) = init();
    let (folder, file) = (folder.path(), folder.path().join("dir/cluster.toml"));
    let plain = fs::read_to_string(&file).unwrap();
    let with = |bucket| format!("{plain}\n[archive]\nurl = \"http://127.0.0.1:1/{bucket}\"\n");
    fs::write(&file, with("grid")).unwrap();
    let key = [("NORDLICHT_ARCHIVE_KEY_ID", "grid"), ("NORDLICHT_ARCHIVE_SECRET", "made-up")];
    let again = "init dir/cluster.toml --dir dir";
    assert!(nordlicht(folder, again).envs(key).output().unwrap().status.success());
    for text in [with("gird"), with("grid/folder"), plain.clone()] {
        fs::write(&file, text).unwrap();
        for command in [again, "rotate tokens --dir dir"] {
            let complaint = fails(folder, command);
            assert!(complaint.contains("is at http://127.0.0.1:1/grid,"), "{complaint}");
        }
    }
    for (bucket, force) in [("grid/", ""), ("moved", " --force"), ("moved", "")] {
        fs::write(&file, with(bucket)).unwrap();
        succeeds(folder, &format!("{again}{force}"));
    }
}

#[test]
fn a_rotation_takes_up_no_edit_and_no_archive_key() {
    let (folder, _) = init();
    let (folder, file) = (folder.path(), folder.path().join("dir/cluster.toml"));
    edit(&file, |text| text + "\n[archive]\nurl = \"http://127.0.0.1:1/grid\"\n");
    for (command, secret) in [("init dir/cluster.toml", "the-real-one"), ("rotate links", "a-rehearsal")] {
        let key = [("NORDLICHT_ARCHIVE_KEY_ID", "grid"), ("NORDLICHT_ARCHIVE_SECRET", secret)];
        assert!(
            nordlicht(folder, &format!("{command} --dir dir")).envs(key).output().unwrap().status.success()
        );
    }
    assert!(
        fs::read_to_string(folder.join("dir/nodes/gateway-0/secrets.toml")).unwrap().contains("the-real-one")
    );
    edit(&file, |text| format!("repair_after_s = 777\n{text}"));
    assert!(fails(folder, "rotate links --dir dir").contains("has been edited"));
}

#[test]
fn the_last_backup_repeats_a_rotation_and_no_older_one_does() {
    for (keys, steps) in [("tokens", 1), ("links", 3)] {
        let (folder, _) = init();
        let (folder, admin) = (folder.path(), folder.path().join("dir/admin"));
        let paths = fs::read_dir(&admin).unwrap().map(|file| file.unwrap().path());
        let backup = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
        let rotate = || {
            (0..steps).for_each(|_| _ = succeeds(folder, &format!("rotate {keys} --dir dir")));
            fs::read_to_string(folder.join("dir/nodes/coordinator-0/secrets.toml")).unwrap()
        };
        let [first, second] = [rotate(), rotate()];
        backup.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        for command in ["init c.toml --dir dir", "rotate api --dir dir"] {
            assert!(fails(folder, command).contains(&format!("other keys for {keys}")));
        }
        succeeds(folder, "init c.toml --dir dir --force");
        assert!(rotate() == first && rotate() != second && first != second);
    }
}

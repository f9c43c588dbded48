//! The settings in deploy/ whose faults show only on a real installation.

use nordlicht_core::Role;

const COMMON: &str = include_str!("../../../deploy/systemd/nordlicht-.service.d/common.conf");

fn setting<'a>(file: &'a str, name: &str) -> Option<&'a str> {
    let mut settings = file.lines().filter_map(|line| line.split_once('='));
    settings.rfind(|(key, _)| key.trim() == name).map(|(_, value)| value.trim())
}

/// With `DynamicUser`, systemd keeps data in /var/lib/private, whatever is mounted at /var/lib/nordlicht.
#[test]
fn each_role_has_a_fixed_user() {
    assert_eq!([setting(COMMON, "DynamicUser"), setting(COMMON, "User")], [None, Some("%p")]);
    for role in Role::ALL.map(Role::name).into_iter().chain(["concentrator"]) {
        assert!(include_str!("../../../deploy/sysusers.conf").contains(&format!("\nu nordlicht-{role} ")));
    }
}

/// Each template otherwise gets a slice of its own, and `CPUWeight` counts only among siblings.
#[test]
fn all_roles_share_a_slice() {
    assert_eq!(setting(COMMON, "Slice"), Some("system.slice"));
}

#[test]
fn the_neighbour_tables_hold_a_full_concentrator() {
    for family in ["ipv4", "ipv6"] {
        let name = format!("net.{family}.neigh.default.gc_thresh1");
        let kept: usize =
            setting(include_str!("../../../deploy/sysctl.conf"), &name).unwrap().parse().unwrap();
        assert!(kept >= nordlicht_concentrator::MAX_DEVICES);
    }
}

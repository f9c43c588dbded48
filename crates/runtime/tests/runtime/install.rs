//! When `deploy/machines install` lets coordinators form a cluster.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

use crate::*;

fn for_machines() -> Cluster {
    Cluster::of(&ClusterSpec { data_root: Some("/var/lib/nordlicht".into()), ..Cluster::new().dir.spec })
}

/// A function that prints its command stands in for `ssh`.
fn install_forms(dir: &Path) -> bool {
    let tools = TempDir::new().unwrap();
    symlink("/bin/true", tools.path().join("nordlicht")).unwrap();
    let output = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/machines"))
        .args(["install".as_ref(), dir, "coordinator".as_ref()])
        .env("PATH", format!("{}:{}", tools.path().display(), std::env::var("PATH").unwrap()))
        .env("BASH_FUNC_ssh%%", r#"() { cat > /dev/null; echo "$2" >&2; }"#)
        .output()
        .unwrap();
    let commands = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && commands.contains("systemctl enable"), "{commands}");
    commands.contains("form-cluster")
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

#[test]
fn only_the_first_install_forms_a_cluster_whatever_is_restored() {
    let (cluster, backup) = (for_machines(), TempDir::new().unwrap());
    let dir = &cluster.dir.path;
    copy(dir, backup.path());
    provision(&cluster.dir.spec, dir).unwrap();
    assert!(install_forms(dir) && !install_forms(dir));

    fs::remove_dir_all(dir).unwrap();
    fs::create_dir(dir).unwrap();
    copy(&backup.path().join("admin"), &dir.join("admin"));
    for restored in [dir, backup.path()] {
        provision(&cluster.dir.spec, restored).unwrap();
        assert!(!install_forms(restored));
    }
}

#[test]
fn nor_does_that_once_the_cluster_has_been_seen_to_run() {
    let cluster = for_machines();
    ClusterDir::note_formed(&cluster.dir.path);
    assert!(!install_forms(&cluster.dir.path));
}

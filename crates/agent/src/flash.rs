//! A device's keys, and the file that stands in for its flash: the boot count, the key list and the last stop.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use nordlicht_device::{CommandKeys, Stop};
use nordlicht_runtime::files::{OWNER_ONLY, Source, without_keys, write_toml};
use nordlicht_wire::{DeviceId, Key, KeyList, RegionId, VerifyingKey};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// The start of 2026, in seconds since 1970.
const FIRST_BOOT_S: u64 = 1_767_225_600;

/// What `nordlicht device-keys` prints.
#[derive(Deserialize)]
pub struct Keys {
    pub id: DeviceId,
    #[serde(with = "hex")]
    telemetry_key: [u8; 16],
    #[serde(with = "hex")]
    control_key: [u8; 16],
    /// That of those two.
    generation: u8,
    /// The same two for each later generation.
    #[serde(with = "hex")]
    spare_keys: Vec<u8>,
    #[serde(with = "hex")]
    root_public_key: [u8; 32],
    #[serde(with = "hex")]
    key_list: Vec<u8>,
    pub relays: Vec<SocketAddr>,
    #[serde(default)]
    pub tunnels: Vec<SocketAddr>,
    #[serde(default)]
    pub tunnel_authority: String,
    pub tunnel_name: Option<String>,
}

impl Keys {
    pub fn load(path: &Path) -> Result<Self> {
        let read = || {
            let keys: Self = serde_json::from_str(fs::read_to_string(path)?.trim_start_matches('\u{feff}'))
                .map_err(|error| anyhow!(without_keys(&error.to_string())))?;
            ensure!(!keys.relays.is_empty(), "it names no relay");
            ensure!(keys.spare_keys.len().is_multiple_of(32), "`spare_keys` is cut short");
            keys.command_keys(&keys.key_list)?;
            Ok(keys)
        };
        read().with_context(|| {
            format!("{} must hold what `nordlicht device-keys` prints for one device", path.display())
        })
    }

    pub fn command_keys(&self, list: &[u8]) -> Result<CommandKeys> {
        let root = VerifyingKey::from_bytes(&self.root_public_key).ok();
        let keys = root.zip(key_list(list)).and_then(|(root, list)| CommandKeys::new(root, &list).ok());
        keys.context("the key list is not signed by `root_public_key`")
    }

    /// The telemetry and control keys to use under the key list with this number.
    pub fn under(&self, list: u16) -> [Key; 2] {
        let used = KeyList::generation(list).saturating_sub(self.generation);
        let spare = self.spare_keys.as_chunks().0.as_chunks().0.iter().take(used.into()).next_back();
        spare.unwrap_or(&[self.telemetry_key, self.control_key]).map(Key)
    }

    /// Two clusters may use one id, so it has a part of the root key too.
    fn name(&self) -> String {
        format!("device-{}-{}", self.id, hex::encode(&self.root_public_key[..4]))
    }
}

fn key_list(bytes: &[u8]) -> Option<KeyList> {
    bytes.try_into().ok().map(KeyList)
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Stop")]
struct SavedStop {
    stopped: u64,
    disarmed: u64,
    region: RegionId,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub boot: u32,
    #[serde(with = "hex")]
    pub key_list: Vec<u8>,
    #[serde(with = "SavedStop")]
    pub stop: Stop,
}

impl Saved {
    fn write(&self, path: &Path) -> Result<()> {
        write_toml(path, "The agent's own. Never edit it, or restore it from a backup.", self, OWNER_ONLY)
    }
}

/// While it lives, no other agent on this machine or in this folder runs the device.
pub struct Flash {
    path: PathBuf,
    saved: Saved,
    _locks: (UnixDatagram, File),
}

impl Flash {
    /// Raises the boot count, and saves it. `wall_s` is the time since 1970.
    pub fn boot(folder: &Path, keys: &Keys, wall_s: u64) -> Result<Self> {
        let path = folder.join(keys.name()).with_extension("state");
        let is_taken = || format!("another agent runs device {}, or the config names it twice", keys.id);
        let name = net::SocketAddr::from_abstract_name(format!("nordlicht-{}", keys.name()))?;
        let on_machine = UnixDatagram::bind_addr(&name).with_context(is_taken)?;
        // Containers may share the folder and not the network.
        let in_folder = fs::create_dir_all(folder)
            .and_then(|()| File::create(path.with_extension("lock")))
            .with_context(|| {
            format!("cannot write in {}; name another folder with --state", folder.display())
        })?;
        in_folder.try_lock().with_context(is_taken)?;

        let mut saved = match path.try_exists()? {
            true => Source::read(&path)?
                .parse()
                .context("the state is damaged; see \"State\" in docs/integrate/agent.md")?,
            false => Saved { boot: 0, key_list: Vec::new(), stop: Stop::default() },
        };
        let number = |list| key_list(list).map(|it| it.number());
        if number(&keys.key_list) > number(&saved.key_list) {
            saved.key_list.clone_from(&keys.key_list);
        }
        // A count that repeats would repeat nonces. The file guards against a wrong clock, and the clock against a
        // lost or restored file. A clock that is absurdly far ahead must not use up the counts.
        let by_clock = i32::try_from(wall_s.saturating_sub(FIRST_BOOT_S)).unwrap_or(0) as u32;
        saved.boot =
            saved.boot.checked_add(1).context("the boot count is used up; enrol a new id")?.max(by_clock);
        saved.write(&path)?;
        Ok(Self { path, saved, _locks: (on_machine, in_folder) })
    }

    /// For what its link must remember.
    pub fn beside(&self, extension: &str) -> PathBuf {
        self.path.with_extension(extension)
    }

    /// As it was at the boot.
    pub fn saved(&self) -> &Saved {
        &self.saved
    }

    /// Saves each change on another thread, until the sender has gone. So a device never waits for the disk.
    pub async fn keep(&self, mut changes: watch::Receiver<Saved>) -> Result<()> {
        while changes.changed().await.is_ok() {
            let (path, saved) = (self.path.clone(), changes.borrow_and_update().clone());
            tokio::task::spawn_blocking(move || saved.write(&path)).await??;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys() -> Keys {
        Keys {
            id: 7,
            telemetry_key: [0; 16],
            control_key: [0; 16],
            generation: 3,
            spare_keys: [1, 2, 3, 4].map(|byte| [byte; 16]).concat(),
            root_public_key: nordlicht_runtime::random(),
            key_list: vec![1; KeyList::LEN],
            relays: Vec::new(),
            tunnels: Vec::new(),
            tunnel_authority: String::new(),
            tunnel_name: None,
        }
    }

    #[test]
    fn a_key_list_picks_the_keys_of_its_generation_or_else_the_last() {
        let first_bytes = |generation: u16| keys().under(generation << 8 | 7).map(|key| key.0[0]);
        assert_eq!([3, 4, 5, 6].map(first_bytes), [[0, 0], [1, 2], [3, 4], [3, 4]]);
    }

    #[test]
    fn the_boot_count_rises_through_a_wrong_clock_and_through_a_lost_file() {
        let (folder, keys) = (tempfile::tempdir().unwrap(), keys());
        let boot = |wall_s| Flash::boot(folder.path(), &keys, wall_s).unwrap().saved.boot;
        assert_eq!([FIRST_BOOT_S + 100, 0, u64::MAX].map(boot), [100, 101, 102]);
        fs::remove_dir_all(&folder).unwrap();
        assert_eq!(boot(FIRST_BOOT_S + 200), 200);
    }

    #[tokio::test]
    async fn a_stop_and_a_later_key_list_outlast_a_restart_and_damage_is_refused() {
        let (folder, keys) = (tempfile::tempdir().unwrap(), keys());
        let boot = || Flash::boot(folder.path(), &keys, 0);
        let stop = Stop { stopped: u64::MAX, disarmed: 9, region: 3 };
        let saved = Saved { boot: 1, key_list: vec![2; KeyList::LEN], stop };
        let (sender, changes) = watch::channel(saved.clone());
        sender.send_modify(|_| {});
        drop(sender);
        boot().unwrap().keep(changes).await.unwrap();
        assert!(boot().unwrap().saved == Saved { boot: 2, ..saved });
        let path = boot().unwrap().path;
        fs::write(path, "").unwrap();
        assert!(boot().is_err());
    }

    #[test]
    fn a_second_agent_is_refused_even_with_a_folder_of_its_own() {
        let (folder, keys) = (tempfile::tempdir().unwrap(), keys());
        let _first = Flash::boot(folder.path(), &keys, 0).unwrap();
        let error = Flash::boot(&folder.path().join("other"), &keys, 0).err().unwrap();
        assert!(error.to_string().starts_with("another agent runs device 7"));
    }
}

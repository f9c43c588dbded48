//! The file that says which inverter a device is, and how the agent found that.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use nordlicht_device::DeviceTime;
use nordlicht_runtime::files::{OWNER_ONLY, Source, write_toml};
use serde::{Deserialize, Serialize};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::{ms_between, now};

pub const UNSAVED: &str = "the agent has yet to save its state";
/// An inverter whose save has taken longer offers nothing, since its setpoint would wait for that.
const HELD_UP_MS: u64 = 2000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Facts {
    unit: u8,
    /// Empty until the inverter has shown one.
    serial: String,
    /// The id and the words of the model that was last steered by, from before its first write.
    found: (u16, Vec<u16>),
}

/// The default one is for a probe, and has no file.
#[derive(Default)]
pub struct Record {
    path: PathBuf,
    facts: Option<Facts>,
    /// They have changed since the last save began.
    is_changed: bool,
    saving: Option<(DeviceTime, JoinHandle<Result<()>>)>,
    /// Why the last save has failed.
    failure: Option<String>,
}

impl Record {
    pub fn load(path: PathBuf) -> Result<Self> {
        let read = || {
            Source::read(&path)?
                .parse()
                .context("the state is damaged; see \"State\" in docs/integrate/agent.md")
        };
        Ok(Self { facts: path.try_exists()?.then(read).transpose()?, path, ..Self::default() })
    }

    pub fn unit(&self) -> Option<u8> {
        self.facts.as_ref().map(|it| it.unit)
    }

    /// The first inverter that is found stays the device's.
    pub fn recognise(&mut self, unit: u8, serial: String) -> Result<()> {
        let known = self.facts.clone().unwrap_or_default();
        ensure!(
            known.serial.is_empty() || known.serial == serial,
            "unit {unit} has the serial number {serial:?}, not {:?}; if it has replaced that one, delete {} and restart the agent",
            known.serial,
            self.path.display()
        );
        self.keep(Facts { unit, serial, ..known });
        Ok(())
    }

    pub fn found(&self, model: u16) -> &[u16] {
        self.facts.as_ref().filter(|it| it.found.0 == model).map_or(&[], |it| &it.found.1)
    }

    pub fn keep_found(&mut self, model: u16, words: Vec<u16>) {
        self.keep(Facts { found: (model, words), ..self.facts.clone().unwrap_or_default() });
    }

    fn keep(&mut self, facts: Facts) {
        self.is_changed |= self.facts.replace(facts) != self.facts;
        self.tend();
    }

    /// Takes the outcome of a save that has ended, and begins the next if the file lacks anything. It never waits.
    pub fn tend(&mut self) {
        self.finish().now_or_never();
        if self.saving.is_none() && (self.is_changed || self.failure.is_some()) {
            let (path, facts) = (self.path.clone(), self.facts.clone().unwrap_or_default());
            let heading = "The agent's own. Delete it only when the inverter has been replaced.";
            let save = spawn_blocking(move || write_toml(&path, heading, &facts, OWNER_ONLY));
            (self.saving, self.is_changed) = (Some((now(), save)), false);
        }
    }

    async fn finish(&mut self) {
        if let Some((_, save)) = &mut self.saving {
            let error = save.await.map_err(anyhow::Error::from).flatten().err();
            (self.saving, self.failure) =
                (None, error.map(|it| format!("the agent can't save its state: {it:#}")));
        }
    }

    /// Waits until the file has the facts, or their save has failed. Safe to cancel.
    pub async fn saved(&mut self) {
        self.finish().await;
        if self.is_changed {
            self.tend();
            self.finish().await;
        }
    }

    /// Why a setpoint could not be noted in time.
    pub fn trouble(&self) -> Option<String> {
        let is_held_up = self
            .saving
            .as_ref()
            .is_some_and(|(since, save)| !save.is_finished() && ms_between(*since, now()) > HELD_UP_MS);
        self.failure.clone().or(is_held_up.then(|| UNSAVED.into()))
    }
}

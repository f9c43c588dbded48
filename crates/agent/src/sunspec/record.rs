//! The file that says which inverter a device is, and how the agent found that.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use nordlicht_runtime::files::{OWNER_ONLY, Source, write_toml};
use serde::{Deserialize, Serialize};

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
    /// Why the file lacks them.
    pub failure: Option<String>,
}

impl Record {
    pub fn load(path: PathBuf) -> Result<Self> {
        let read = || {
            Source::read(&path)?
                .parse()
                .context("the state is damaged; see \"State\" in docs/integrate/agent.md")
        };
        Ok(Self { facts: path.try_exists()?.then(read).transpose()?, path, failure: None })
    }

    pub fn unit(&self) -> Option<u8> {
        self.facts.as_ref().map(|it| it.unit)
    }

    /// The first inverter that is found stays the device's.
    pub async fn recognise(&mut self, unit: u8, serial: String) -> Result<()> {
        let known = self.facts.clone().unwrap_or_default();
        ensure!(
            known.serial.is_empty() || known.serial == serial,
            "unit {unit} has the serial number {serial:?}, not {:?}; if it has replaced that one, delete {} and restart the agent",
            known.serial,
            self.path.display()
        );
        self.keep(Facts { unit, serial, ..known }).await;
        Ok(())
    }

    pub fn found(&self, model: u16) -> &[u16] {
        self.facts.as_ref().filter(|it| it.found.0 == model).map_or(&[], |it| &it.found.1)
    }

    pub async fn keep_found(&mut self, model: u16, words: Vec<u16>) {
        self.keep(Facts { found: (model, words), ..self.facts.clone().unwrap_or_default() }).await
    }

    /// Does nothing unless the last write has failed.
    pub async fn try_again(&mut self) {
        self.keep(self.facts.clone().unwrap_or_default()).await
    }

    async fn keep(&mut self, facts: Facts) {
        if self.facts.replace(facts.clone()).as_ref() != Some(&facts) || self.failure.is_some() {
            let (path, heading) =
                (self.path.clone(), "The agent's own. Delete it only when the inverter has been replaced.");
            // It stays so if the caller stops waiting.
            self.failure = Some("the agent has yet to save its state".into());
            let written =
                tokio::task::spawn_blocking(move || write_toml(&path, heading, &facts, OWNER_ONLY)).await;
            let error = written.map_err(anyhow::Error::from).and_then(|it| it).err();
            self.failure = error.map(|it| format!("the agent can't save its state: {it:#}"));
        }
    }
}

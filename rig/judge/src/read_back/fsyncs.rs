//! When each byte of a gateway's files first became durable, as the drill's disk wrapper saw it.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use nordlicht_record::Micros;
use serde::Deserialize;

#[derive(Deserialize)]
struct Witnessed {
    t_us: Micros,
    event: String,
    file: String,
    #[serde(default)]
    from: u64,
    #[serde(default)]
    to: u64,
}

#[derive(Default)]
pub struct Fsyncs {
    /// By file: (end, time) of each fsync that reached further than all before it. Logs only grow at the end.
    ends: BTreeMap<String, Vec<(u64, Micros)>>,
    /// Each time that a file's name became durable.
    pub named: Vec<(String, Micros)>,
}

impl Fsyncs {
    pub fn read(witness: &Path) -> anyhow::Result<Self> {
        let text = match std::fs::read(witness) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| format!("cannot read {}", witness.display()))?,
        };
        // Other kinds of line don't parse, and neither does one that a power cut left unfinished.
        let lines = text.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
        let mut fsyncs = Self::default();
        for Witnessed { t_us, event, file, from, to } in lines {
            match event.as_str() {
                "synced" if from < to => {
                    let ends = fsyncs.ends.entry(file).or_default();
                    if ends.last().is_none_or(|(end, _)| *end < to) {
                        ends.push((to, t_us));
                    }
                }
                // A gateway that has lost its disk uses the same names again.
                "created" => drop(fsyncs.ends.remove(&file)),
                "named" => fsyncs.named.push((file, t_us)),
                _ => {}
            }
        }
        Ok(fsyncs)
    }

    pub fn first_covering(&self, file: &str, offset: u64) -> Option<Micros> {
        let ends = self.ends.get(file)?;
        ends.get(ends.partition_point(|(end, _)| *end <= offset)).map(|(_, time)| *time)
    }
}

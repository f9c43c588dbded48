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
    from: u64,
    to: u64,
}

/// By file: (end, time) of each fsync that reached further than all before it. Logs only grow at the end.
#[derive(Default)]
pub struct Fsyncs(BTreeMap<String, Vec<(u64, Micros)>>);

impl Fsyncs {
    pub fn read(witness: &Path) -> anyhow::Result<Self> {
        let text = match std::fs::read(witness) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| format!("cannot read {}", witness.display()))?,
        };
        // Other kinds of line don't parse, and neither does one that a power cut left unfinished.
        let lines = text.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
        let mut fsyncs = Self::default();
        for line in lines.filter(|line: &Witnessed| line.event == "synced" && line.from < line.to) {
            let ends = fsyncs.0.entry(line.file).or_default();
            if ends.last().is_none_or(|(end, _)| *end < line.to) {
                ends.push((line.to, line.t_us));
            }
        }
        Ok(fsyncs)
    }

    pub fn first_covering(&self, file: &str, offset: u64) -> Option<Micros> {
        let ends = self.0.get(file)?;
        ends.get(ends.partition_point(|(end, _)| *end <= offset)).map(|(_, time)| *time)
    }
}

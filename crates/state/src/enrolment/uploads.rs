//! The rows of enrolments, which enter the log in parts before they are ordered.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::{MAX_ROWS_PER_ENROLMENT, Refusal, Reply, Row};
use serde::{Deserialize, Serialize};

const MAX_UPLOADS: usize = 4;
const UPLOAD_LIFE_US: u64 = 600_000_000;

pub type Part = Arc<Vec<Row>>;

/// The parts staged so far, and when the last of them came.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Uploads(BTreeMap<u64, (ClusterTime, Vec<Part>)>);

impl Uploads {
    pub fn stage(&mut self, at: ClusterTime, upload: u64, part: u32, rows: &Part) -> Result<Reply, Refusal> {
        self.0.retain(|_, (last, _)| at.0.saturating_sub(last.0) < UPLOAD_LIFE_US);
        if part == 0 && !self.0.contains_key(&upload) {
            // An abandoned upload must not block new ones, so the stalest gives way.
            let stalest = self.0.iter().min_by_key(|(_, (last, _))| *last).map(|(upload, _)| *upload);
            self.0.retain({
                let full = self.0.len() >= MAX_UPLOADS;
                move |upload, _| !full || Some(*upload) != stalest
            });
            self.0.insert(upload, (at, Vec::new()));
        }
        let (last, parts) =
            self.0.get_mut(&upload).filter(|(_, parts)| parts.len() >= part as usize).ok_or_else(gone)?;
        if parts.len() == part as usize {
            if parts.iter().chain([rows]).map(|part| part.len()).sum::<usize>() > MAX_ROWS_PER_ENROLMENT {
                self.0.remove(&upload);
                return Err(Refusal::Invalid(format!(
                    "an enrolment has at most {MAX_ROWS_PER_ENROLMENT} rows"
                )));
            }
            parts.push(rows.clone());
            *last = at;
        }
        Ok(Reply::Staged)
    }

    /// None unless exactly so many have been staged.
    pub fn parts(&self, upload: u64, parts: u32) -> Option<Vec<Part>> {
        let staged = self.0.get(&upload).map(|(_, staged)| staged.clone()).unwrap_or_default();
        (staged.len() == parts as usize).then_some(staged)
    }

    pub fn remove(&mut self, upload: u64) {
        self.0.remove(&upload);
    }

    pub fn rows(&self) -> usize {
        self.0.values().flat_map(|(_, parts)| parts).map(|part| part.len()).sum()
    }
}

pub fn gone() -> Refusal {
    Refusal::Conflict(format!(
        "earlier parts of this enrolment are missing: they wait 10 minutes, and only {MAX_UPLOADS} enrolments can \
         be under way; send it again"
    ))
}

//! A whole record in memory.

use std::path::{Path, PathBuf};

use crate::devices::{
    Act, Command, Delay, Event, FeederWindow, Frequency, Glide, Heard, IslandFrequency, Listed, Meters,
    Offered, Overdue, Response, Reversion, Shift, Step, Summary, Trip, WrongWay,
};
use crate::file::{read_json, write_json};
use crate::past::{PastFile, PastMinute, PastSpan, SealedCopy, SpanCopy};
use crate::servers::{Claim, Copy, Disk, Grant, Page, Published, Signed, Stored};
use crate::{Error, Host, Micros, Run, Table, read_table, write_table};

/// Declares [`Part`], so that each of its tables is read, written and shifted by being named once.
macro_rules! part {
    ($($field:ident: $row:ty),* $(,)?) => {
        /// What one [`crate::Recorder`] saw.
        #[derive(Clone, Debug, Default, PartialEq)]
        pub struct Part {
            pub name: String,
            pub summary: Summary,
            $(pub $field: Vec<$row>,)*
        }

        impl Part {
            /// Reads it with its times as written.
            pub fn read(record: &Path, name: &str) -> Result<Self, Error> {
                let folder = Self::folder(record, name);
                let summary = read_json(&folder.join(Self::SUMMARY))?;
                Ok(Self { name: name.to_owned(), summary, $($field: read_table(&folder)?,)* })
            }

            pub fn write(&self, record: &Path) -> Result<(), Error> {
                let folder = Self::folder(record, &self.name);
                $(write_table(&folder, &self.$field)?;)*
                write_json(&folder.join(Self::SUMMARY), &self.summary)
            }

            fn shift(&mut self, by: Micros) {
                $(shift_all(&mut self.$field, by);)*
                self.summary.ended_us = self.summary.ended_us.saturating_add(by);
            }
        }
    };
}

part! {
    windows: FeederWindow,
    readings: Listed,
    commands: Command,
    events: Event,
    steps: Step,
    responses: Response,
    trips: Trip,
    shifts: Shift,
    reversions: Reversion,
    heard: Heard,
    overdue: Overdue,
    frequency: Frequency,
    islands: IslandFrequency,
    glides: Glide,
    meters: Meters,
    acts: Act,
    wrong_ways: WrongWay,
    offered: Offered,
    delays: Delay,
}

impl Part {
    const SUMMARY: &str = "part.json";

    pub fn folder(record: &Path, name: &str) -> PathBuf {
        record.join("devices").join(name)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Record {
    pub run: Run,
    pub parts: Vec<Part>,
    pub grants: Vec<Grant>,
    pub signed: Vec<Signed>,
    pub published: Vec<Published>,
    pub stored: Vec<Stored>,
    pub copies: Vec<Copy>,
    pub disks: Vec<Disk>,
    pub claims: Vec<Claim>,
    pub pages: Vec<Page>,
    pub sealed: Vec<SealedCopy>,
    pub past_files: Vec<PastFile>,
    pub past_minutes: Vec<PastMinute>,
    pub past_spans: Vec<PastSpan>,
    pub span_copies: Vec<SpanCopy>,
}

impl Record {
    /// Reads the folder `record`, and turns every time into microseconds since the scenario's start.
    /// A missing or damaged file is an error.
    pub fn load(record: &Path) -> Result<Self, Error> {
        let mut loaded = Self::read(record)?;
        loaded.align().map_err(|cause| Error::new(record, cause))?;
        Ok(loaded)
    }

    /// Reads it with its times as written.
    pub fn read(record: &Path) -> Result<Self, Error> {
        let run = Run::read(record)?;
        let has_past = run.history.is_some() || run.unsealed.is_some();
        std::thread::scope(|scope| {
            let parts: Vec<_> =
                run.parts.iter().map(|name| scope.spawn(|| Part::read(record, name))).collect();
            let stored = scope.spawn(|| read_table(record));
            let copies = scope.spawn(|| read_table(record));
            Ok(Self {
                run: run.clone(),
                grants: read_table(record)?,
                signed: read_table(record)?,
                published: read_table(record)?,
                disks: read_table(record)?,
                claims: read_table(record)?,
                pages: read_table(record)?,
                sealed: read_table(record)?,
                past_files: run.history.map_or(Ok(Vec::new()), |_| read_table(record))?,
                past_minutes: if has_past { read_table(record)? } else { Vec::new() },
                past_spans: run.unsealed.map_or(Ok(Vec::new()), |_| read_table(record))?,
                span_copies: run.unsealed.map_or(Ok(Vec::new()), |_| read_table(record))?,
                parts: parts.into_iter().map(joined).collect::<Result<_, _>>()?,
                stored: joined(stored)?,
                copies: joined(copies)?,
            })
        })
    }

    pub fn write(&self, record: &Path) -> Result<(), Error> {
        self.parts.iter().try_for_each(|part| part.write(record))?;
        write_table(record, &self.grants)?;
        write_table(record, &self.signed)?;
        write_table(record, &self.published)?;
        write_table(record, &self.stored)?;
        write_table(record, &self.copies)?;
        write_table(record, &self.disks)?;
        write_table(record, &self.claims)?;
        write_table(record, &self.pages)?;
        write_table(record, &self.sealed)?;
        write_table(record, &self.past_files)?;
        write_table(record, &self.past_minutes)?;
        write_table(record, &self.past_spans)?;
        write_table(record, &self.span_copies)?;
        self.run.write(record)
    }

    /// Moves every time to the scenario's clock, after which every host's `zero_us` is 0.
    pub fn align(&mut self) -> Result<(), String> {
        let hosts = self.run.hosts.clone();
        let offset = |name: &str| match hosts.get(name) {
            Some(Host { zero_us, .. }) => Ok(zero_us.saturating_neg()),
            None => Err(format!("run.json does not list the host {name:?}")),
        };
        let by = offset(&self.run.host)?;
        self.run.shift(by);
        shift_all(&mut self.published, by);
        shift_all(&mut self.stored, by);
        shift_all(&mut self.copies, by);
        shift_all(&mut self.claims, by);
        shift_all(&mut self.pages, by);
        shift_all(&mut self.sealed, by);
        shift_all(&mut self.span_copies, by);
        for grant in &mut self.grants {
            grant.shift(offset(&grant.host)?);
        }
        for signed in &mut self.signed {
            signed.shift(offset(&signed.host)?);
        }
        for part in &mut self.parts {
            part.shift(offset(&part.summary.host)?);
        }
        self.run.hosts.values_mut().for_each(|host| host.zero_us = 0);
        Ok(())
    }
}

fn shift_all<T: Table>(rows: &mut [T], by: Micros) {
    rows.iter_mut().for_each(|row| row.shift(by));
}

fn joined<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

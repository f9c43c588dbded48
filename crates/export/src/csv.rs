//! Records as lines of CSV. No field can hold a comma or a quote, so none is quoted.

use std::io::Write;

use anyhow::Result;
use nordlicht_api::moment;

use crate::caveats::Caveats;
use crate::table::{Getter, Table};

/// A file without rows has its `caveats` in the name of their column.
pub fn header<T>(table: Table<T>, caveats: Option<&str>) -> String {
    let names: String = table.iter().flat_map(|(name, _)| [name, ","]).collect();
    format!("{names}{}{}\n", Caveats::NAME, caveats.map(|words| format!(": {words}")).unwrap_or_default())
}

pub fn encode<T>(table: Table<T>, records: &[T], caveats: Option<&str>) -> Result<Vec<u8>> {
    let (mut out, mut digits, mut clock) = (Vec::new(), itoa::Buffer::new(), Clock::default());
    for record in records {
        for (_, getter) in table {
            match getter {
                Getter::Time(get) => clock.write(get(record), &mut out),
                Getter::Int(get) => out.extend_from_slice(digits.format(get(record)).as_bytes()),
                Getter::Long(get) => out.extend_from_slice(digits.format(get(record)).as_bytes()),
                Getter::LongOrNull(get) => {
                    out.extend_from_slice(get(record).map_or("", |number| digits.format(number)).as_bytes())
                }
                Getter::Real(get) => get(record).map_or(Ok(()), |value| write!(out, "{value:?}"))?,
                Getter::Flag(get) => out.extend_from_slice(if get(record) { b"true" } else { b"false" }),
                Getter::WordOrNull(get) => out.extend_from_slice(get(record).unwrap_or_default().as_bytes()),
                Getter::Word(get) => out.extend_from_slice(get(record).as_bytes()),
            }
            out.push(b',');
        }
        out.extend_from_slice(caveats.unwrap_or_default().as_bytes());
        out.push(b'\n');
    }
    Ok(out)
}

/// Formats a second only when it differs from the last one.
#[derive(Default)]
pub struct Clock {
    second: Option<u64>,
    /// Up to and including the decimal point.
    text: String,
}

impl Clock {
    pub fn write(&mut self, ms: u64, out: &mut Vec<u8>) {
        if self.second.replace(ms / 1000) != Some(ms / 1000) {
            self.text = moment::text(ms);
            self.text.truncate(self.text.len() - "000Z".len());
        }
        out.extend_from_slice(self.text.as_bytes());
        out.extend([100, 10, 1].map(|unit| b'0' + (ms / unit % 10) as u8));
        out.push(b'Z');
    }
}

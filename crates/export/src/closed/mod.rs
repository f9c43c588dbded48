//! `export --final`: each closed hour once, as open files in a folder or a bucket.
//!
//! An hour is written once it has a manifest, which goes last. Its files have fixed names and appear whole, so a run after
//! a crash replaces what the last one left of that hour, and no reader ever finds a row twice.

mod draft;
mod folder;
mod place;

use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use indicatif::HumanCount;
use nordlicht_api::Target;
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::moment::{self, Moment};
use nordlicht_api::reply::Step;
use nordlicht_wire::{HORIZON_WINDOWS, Window};
use serde_json::{Value, json};

use self::draft::Draft;
use self::place::{Charter, Place, hour_name};
use crate::caveats::Caveats;
use crate::retry::{Doubt, RETRY_FOR, is_passing, retry, retry_for};
use crate::selection::Selection;
use crate::sorted::{CLOSED_WITHIN, Cause, Flaw, HOUR, Part, Seated, feeders_per_part};
use crate::table::{self, Reading};
use crate::turns::in_turns;
use crate::{cli, energy};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: Target,
    /// A folder, or https://HOST/BUCKET/FOLDER with a key in the AWS_ variables
    #[arg(long, value_name = "PLACE")]
    out: String,
    /// Begin with the hour of this time. By default with the first hour of --out, or else the oldest that is kept
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    from: Option<Moment>,
    /// Leave out the hours that end after this time
    #[arg(long, value_name = "TIME", allow_hyphen_values = true, default_value = "now")]
    to: Moment,
    // Gains the hours that would wait for a node. Off, since an hour is written only once, and the node may return. Turn
    // it on for one run, once you know that it won't. See journal/open-files.md.
    /// Also write the hours of which a part is out of reach or can't be checked, and name that in their manifests
    #[arg(long)]
    allow_missing: bool,
}

/// The files of one part, or of all parts of an hour.
#[derive(Default)]
struct Written {
    files: Vec<Value>,
    readings: u64,
    flaws: Vec<Flaw>,
}

struct Export {
    client: Client,
    selection: Selection,
    place: Place,
    charter: Charter,
    /// A part has used up its patience, so the others need not each wait as long.
    has_waited: AtomicBool,
}

fn hour_of(window: Window) -> Window {
    Window(window.0 - window.0 % HOUR)
}

impl Options {
    pub fn run(self) -> Result<ExitCode> {
        nordlicht_runtime::health::end_on_signal()?;
        let client = self.cluster.client()?;
        let place = Place::open(&self.out)?;
        let (stock, roster) = retry(|_| Ok((client.stock()?, client.roster(&[])?)))?;
        let charter = place.charter(stock.founded_us)?;
        let selection =
            Selection::new(roster, stock.time, self.from.unwrap_or(Moment::At(0))..self.to, &[], &[])?;
        let selection = Selection { allow_missing: self.allow_missing, ..selection };

        // Hours that retention has deleted since the first run get manifests too, which say so.
        let (now, asked) = (Window::of_ms(stock.time), selection.windows.clone());
        let kept_from = stock.first.max(stock.deleted_until);
        let earliest = match &charter {
            Some(charter) if self.from.is_none() => charter.start,
            Some(charter) => charter.start.min(kept_from),
            None => kept_from,
        };
        let start = hour_of(asked.start.max(Window::of_ms(earliest)));
        let charter = match charter {
            Some(charter) if charter.start <= start.start_ms() => charter,
            former => {
                let count = (feeders_per_part(&selection.roster) as u16).try_into()?;
                let feeders_per_folder = former.map_or(count, |former| former.feeders_per_folder);
                let charter =
                    Charter { founded_us: stock.founded_us, start: start.start_ms(), feeders_per_folder };
                place.put_charter(&charter).map(|()| charter)?
            }
        };

        let export = Export { client, selection, place, charter, has_waited: AtomicBool::new(false) };
        let (end, written) =
            (hour_of(asked.end.min(now.minus(HORIZON_WINDOWS))), export.place.written_hours()?);
        let mut hours = Vec::from_iter((start.0..end.0).step_by(HOUR as usize).map(Window));
        hours.retain(|hour| !written.contains(hour));
        // The newest hour may just need more time. An older one that is not closed is an error.
        if let Some(&last) = hours.last().filter(|hour| hour.plus(HOUR + 2 * CLOSED_WITHIN) > now)
            && !export.is_closed(last..last.plus(HOUR))?
        {
            println!("The hour {} is not closed yet", hour_name(last));
            hours.pop();
        }
        export.write_hours(&hours)
    }
}

impl Export {
    fn is_closed(&self, hour: Range<Window>) -> Result<bool> {
        let minutes = retry(|_| {
            let pages = self.client.window_pages(Scope::Regions, &[], hour.clone(), Step::Minute);
            Ok(pages.collect::<Result<Vec<_>, _>>()?)
        })?;
        Ok(minutes.iter().flat_map(|page| &page.windows).filter_map(Cause::of).all(Cause::is_lasting))
    }

    fn write_hours(&self, hours: &[Window]) -> Result<ExitCode> {
        let groups = self.selection.feeders.chunks(self.charter.feeders_per_folder.get().into());
        let parts = hours.iter().flat_map(|&hour| {
            groups.clone().map(move |feeders| Part { feeders, windows: hour..hour.plus(HOUR) })
        });
        let bar = cli::progress("closed hours")?;
        bar.set_length((hours.len() * groups.len()) as u64);
        let (mut hour, mut readings, mut with_losses, mut left_out) =
            (Ok(Written::default()), 0, 0, Vec::new());
        let write = |part: &Part| {
            let patience = if self.has_waited.load(Relaxed) { Duration::ZERO } else { RETRY_FOR };
            retry_for(patience, |failed_before| self.write(part, failed_before))
                .inspect_err(|_| self.has_waited.store(true, Relaxed))
        };
        in_turns(parts, write, |part, outcome| {
            match (outcome, &mut hour) {
                (Err(error), _) if !is_passing(&error) => return Err(error),
                (Err(error), Ok(_)) => hour = Err(error),
                (Ok(written), Ok(hour)) => hour.join(written),
                (_, Err(_)) => {}
            }
            bar.inc(1);
            if part.feeders.last() == self.selection.feeders.last() {
                let name = hour_name(part.windows.start);
                match std::mem::replace(&mut hour, Ok(Written::default())) {
                    Err(error) => left_out.push((name, error)),
                    Ok(written) => {
                        self.place.put_manifest(part.windows.start, &written.manifest(&part.windows))?;
                        readings += written.readings;
                        if let Some(flaw) = written.flaws.first() {
                            bar.suspend(|| {
                                eprintln!("warning: {flaw}. The manifest of {name} has all losses")
                            });
                            with_losses += 1;
                        }
                    }
                }
            }
            Ok(())
        })?;
        bar.finish_and_clear();
        let (count, seconds) = (hours.len() - left_out.len(), bar.elapsed().as_secs_f64());
        println!("Wrote {count} hours with {} readings in {seconds:.1} s", HumanCount(readings));
        let count = left_out.len();
        left_out.into_iter().next().map_or(Ok(ExitCode::from(u8::from(with_losses > 0))), |(name, error)| {
            Err(error).context(format!("{count} hours are left for the next run, from {name} on"))
        })
    }

    fn write(&self, part: &Part, failed_before: bool) -> Result<Written> {
        let (mut readings, mut quarters) = (Draft::new(table::READINGS)?, Vec::new());
        let checked = part.read(&self.client, &self.selection.roster, failed_before, |seated, rows| {
            let Seated { device, feeder, region, .. } = *seated;
            energy::add_quarters(seated, &part.windows, rows, &mut quarters);
            readings.extend(rows.iter().map(|&(row, is_late)| Reading {
                row,
                device,
                feeder,
                region,
                is_late,
            }))
        })?;
        let passing = checked.flaws.iter().find(|flaw| !flaw.cause.is_lasting());
        if let Some(flaw) = passing.filter(|_| !(self.selection.allow_missing && failed_before)) {
            bail!(Doubt(format!(
                "{flaw}. See `nordlicht status`, or give --allow-missing to write what there is"
            )));
        }
        let caveats = Caveats::default();
        checked.mark(&caveats);
        energy::explain_gaps(&mut quarters, &checked.flaws);
        let (mut energy, mut minutes) = (Draft::new(energy::COLUMNS)?, Draft::new(&table::FEEDER_WINDOWS)?);
        energy.extend(quarters)?;
        minutes.extend(checked.minutes.into_iter().map(|aggregate| {
            let region = self.selection.region_of(aggregate.id);
            table::Window { aggregate, region }
        }))?;
        let (readings, mut files) = (readings.finish(&caveats)?, Vec::new());
        let count = readings.1;
        for (table, (file, rows)) in [
            ("readings", readings),
            ("energy", energy.finish(&caveats)?),
            ("minutes", minutes.finish(&caveats)?),
        ] {
            let name = self.charter.name(table, part.feeders[0], part.windows.start);
            files.push(json!({ "name": name, "rows": rows, "bytes": self.place.put_file(&name, &file)? }));
        }
        Ok(Written { files, readings: count, flaws: checked.flaws })
    }
}

impl Written {
    fn join(&mut self, part: Self) {
        self.files.extend(part.files);
        self.readings += part.readings;
        self.flaws.extend(part.flaws);
    }

    fn manifest(&self, hour: &Range<Window>) -> Value {
        json!({
            "start": moment::text(hour.start.start_ms()),
            "end": moment::text(hour.end.start_ms()),
            "readings": self.readings,
            "whole": self.flaws.is_empty(),
            "losses": Vec::from_iter(self.flaws.iter().map(Flaw::json)),
            "files": self.files,
        })
    }
}

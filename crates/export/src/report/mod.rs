//! `nordlicht report`: what the regions were asked for, could give and gave. It reads aggregates, not readings.

mod events;
mod page;
mod series;
mod table;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{HumanCount, ProgressBar};
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::moment;
use nordlicht_api::reply::Step;
use nordlicht_wire::RegionId;

pub use self::page::with_charts;
use self::series::Series;
use crate::caveats::Caveats;
use crate::output::Output;
use crate::selection::Selection;
use crate::source::Source;
use crate::{history, partial, products};

/// The step is the finest that gives each region no more windows: 30 minutes of 200 ms.
const USUAL_WINDOWS: u64 = 9000;
/// Over all regions. A page of so many is about 60 MB.
const MAX_WINDOWS: u64 = 500_000;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    source: Source,
    /// Only these regions, separated by commas
    #[arg(long, value_delimiter = ',')]
    region: Vec<RegionId>,
    /// The length of a window. By default 200ms for up to 30 minutes, 1s for up to 150, and then 1min
    #[arg(long)]
    step: Option<Step>,
    // Gains the evidence of each product's delivery; nothing to measure. Off, since it reads the whole command log of
    // the range. Turn it on for regions that have a schedule. See journal/products.md.
    /// Add each product's quarters of an hour to the page. `export products` writes them as a table
    #[arg(long)]
    products: bool,
    /// The file to write or replace: FILE.html or FILE.csv
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let is_page = match self.out.extension().map(|extension| extension.to_ascii_lowercase()) {
            Some(extension) if extension == "html" => true,
            Some(extension) if extension == "csv" => false,
            _ => bail!("--out must end in .html or .csv, and {} doesn't", self.out.display()),
        };
        ensure!(is_page || !self.products, "--products needs a page; `export products` writes them as CSV");
        let (client, mut selection) = self.source.select(&self.region, &[], Caveats::default())?;
        selection.end_by_now();
        let windows =
            |step: Step| (selection.windows.end.0.saturating_sub(selection.windows.start.0)) / step.windows();
        let usual = Step::ALL.into_iter().find(|step| windows(*step) <= USUAL_WINDOWS);
        let step = self.step.or(usual).unwrap_or(Step::Minute);
        match self.products {
            true => selection.prepare_report(Step::Minute).context("--products reads whole minutes")?,
            false => selection.prepare_report(step)?,
        }
        selection.settle(&client, &self.region, &[])?;
        let regions = fetch(&client, &selection, step)?;
        let [from, to] =
            [selection.windows.start, selection.windows.end].map(|at| moment::text(at.start_ms()));
        ensure!(
            regions.iter().any(|it| !it.windows.is_empty()),
            "no window of {} is recorded from {from} to {to}",
            step.name()
        );
        let quarters = self
            .products
            .then(|| products::fetch(&client, &selection, &ProgressBar::hidden()))
            .transpose()?;
        let caveats = &selection.caveats;
        if is_page {
            write_whole(&self.out, &page::render(&regions, quarters.as_deref(), (&from, &to), step, caveats))
                .with_context(|| format!("cannot write {}", self.out.display()))?;
        } else {
            table::write(&regions, Output::create(&self.out, table::COLUMNS, caveats.clone())?)?;
        }
        caveats.print();
        let (count, file) = (regions.len(), self.out.display());
        println!("Wrote {count} regions from {from} to {to}, in windows of {}, to {file}", step.name());
        Ok(())
    }
}

/// Each region that has or lacks any window.
fn fetch(client: &Client, selection: &Selection, step: Step) -> Result<Vec<Series>> {
    let (ids, mut count) = (selection.regions(), 0);
    let mut regions: Vec<_> =
        ids.iter().map(|&id| Series { region: Some(id), ..Series::default() }).collect();
    let omissions =
        history::each_window(client, selection, (Scope::Regions, step), &ProgressBar::hidden(), |window| {
            count += 1;
            ensure!(
                count <= MAX_WINDOWS,
                "a report holds at most {} windows; give a shorter range, a longer --step or fewer regions",
                HumanCount(MAX_WINDOWS)
            );
            ids.binary_search(&window.id).into_iter().for_each(|place| regions[place].windows.push(window));
            Ok(())
        })?;
    for series in &mut regions {
        series.gaps.extend(omissions.gaps.iter().filter(|gap| Some(gap.region) == series.region));
    }
    regions.retain(|region| !region.windows.is_empty() || region.lacks_windows());
    Ok(regions)
}

fn write_whole(path: &Path, text: &str) -> Result<()> {
    let mut file = partial::create(path)?;
    file.write_all(text.as_bytes())?;
    Ok(file.persist(path)?.sync_all()?)
}

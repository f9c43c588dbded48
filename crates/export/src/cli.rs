//! `nordlicht export`, `report` and `prequalify`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::moment;
use nordlicht_api::reply::Step;
use nordlicht_wire::{DeviceId, FeederId, RegionId};

use crate::caveats::Caveats;
use crate::output::Output;
use crate::selection::Selection;
use crate::source::Source;
use crate::table::{self, Table};
use crate::{closed, commands, device, energy, follow, history, prequalify, products, readings, report};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a time range of a running cluster's data to a Parquet or CSV file
    #[command(subcommand)]
    Export(Export),
    /// Write the frequency, and the megawatts asked, available and delivered, to one page or to CSV
    Report(report::Options),
    /// Play the Nordic step, ramp and sine tests on a region. It exits 1 if a rule fails
    Prequalify(prequalify::Options),
}

#[derive(clap::Subcommand)]
pub enum Export {
    /// Every acked reading, once and as it comes, or each window whenever it has changed
    #[command(long_flag = "follow")]
    Follow(follow::Options),
    /// Every saved reading, once
    Readings(Options),
    /// The published windows, with their coverage
    Windows {
        #[command(flatten)]
        options: Options,
        /// Whose windows to write
        #[arg(long, default_value = "feeder")]
        by: By,
        /// The length of a window
        #[arg(long, default_value = "200ms")]
        step: Step,
    },
    /// The commands that the controllers signed
    Commands(Options),
    /// What each product had committed and was asked, by the quarter of an hour
    Products(Options),
    /// Each device's energy by the quarter of an hour, with its gaps
    Energy(Options),
    /// One device's readings, in the order of time
    #[command(long_flag = "device")]
    Device {
        #[arg(value_name = "ID")]
        device: DeviceId,
        #[command(flatten)]
        options: Options,
    },
    /// Every closed hour that is not there yet, to a folder or an S3 bucket
    #[command(long_flag = "final")]
    Final(closed::Options),
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum By {
    Feeder,
    Region,
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    source: Source,
    /// Only these regions, separated by commas
    #[arg(long, value_delimiter = ',', conflicts_with = "feeder")]
    region: Vec<RegionId>,
    /// Only these feeders, separated by commas
    #[arg(long, value_delimiter = ',')]
    feeder: Vec<FeederId>,
    /// The file to write or replace: FILE.parquet or FILE.csv
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let export = match self {
            Self::Export(export) => export,
            Self::Prequalify(options) => return options.run(),
            Self::Report(options) => return options.run().map(|()| ExitCode::SUCCESS),
        };
        match export {
            Export::Follow(options) => options.run(),
            Export::Readings(options) => {
                options.export("readings", table::READINGS, Step::Window, readings::export)
            }
            Export::Windows { options, by, step } => {
                ensure!(
                    by == By::Feeder || options.feeder.is_empty(),
                    "--by region takes --region, not --feeder"
                );
                let (scope, table) = match by {
                    By::Feeder => (Scope::Feeders, &table::FEEDER_WINDOWS),
                    By::Region => (Scope::Regions, &table::REGION_WINDOWS),
                };
                options.export("windows", table, step, |client, selection, output, bar| {
                    history::windows(client, selection, (scope, step), output, bar)
                })
            }
            Export::Products(options) => {
                ensure!(
                    options.feeder.is_empty(),
                    "products are sold by regions; give --region, not --feeder"
                );
                options.export("quarters", products::COLUMNS, Step::Minute, products::export)
            }
            Export::Energy(options) => options.export_aligned(
                "quarters",
                energy::COLUMNS,
                |selection| selection.keep_ended(energy::QUARTER),
                energy::export,
            ),
            Export::Device { device, options } => {
                ensure!(
                    options.feeder.is_empty() && options.region.is_empty(),
                    "--device takes no --feeder or --region"
                );
                options.export("readings", table::READINGS, Step::Window, |client, selection, output, bar| {
                    device::export(client, selection, device, output, bar)
                })
            }
            Export::Final(options) => return options.run(),
            Export::Commands(options) => {
                options.export("commands", table::COMMANDS, Step::Window, commands::export)
            }
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

pub fn progress(what: &str) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%, {eta} left")?;
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    bar.set_message(format!("Exporting {what}"));
    bar.enable_steady_tick(Duration::from_millis(200));
    Ok(bar)
}

impl Options {
    fn export<T>(
        &self,
        what: &str,
        table: Table<T>,
        step: Step,
        fill: impl FnOnce(&Client, &Selection, &Output<T>, &ProgressBar) -> Result<()>,
    ) -> Result<()> {
        self.export_aligned(what, table, |selection| selection.prepare_export(step), fill)
    }

    fn export_aligned<T>(
        &self,
        what: &str,
        table: Table<T>,
        align: impl FnOnce(&mut Selection) -> Result<()>,
        fill: impl FnOnce(&Client, &Selection, &Output<T>, &ProgressBar) -> Result<()>,
    ) -> Result<()> {
        let caveats = Caveats::default();
        let output = Output::create(&self.out, table, caveats.clone())?;
        let (client, mut selection) = self.source.select(&self.region, &self.feeder, caveats)?;
        align(&mut selection)?;
        selection.settle(&client, &self.region, &self.feeder)?;

        let bar = progress(what)?;
        fill(&client, &selection, &output, &bar)?;
        let rows = output.finish()?;
        bar.finish_and_clear();
        selection.caveats.print();
        println!(
            "Wrote {} {what} from {} to {} to {} in {:.1} s",
            HumanCount(rows),
            moment::text(selection.windows.start.start_ms()),
            moment::text(selection.windows.end.start_ms()),
            self.out.display(),
            bar.elapsed().as_secs_f64(),
        );
        Ok(())
    }
}

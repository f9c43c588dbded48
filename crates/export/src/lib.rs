//! Export of readings, windows and commands, from the HTTP API to a Parquet or CSV file.

#[macro_use(eprintln, println)]
extern crate nordlicht_runtime;

mod caveats;
pub mod cli;
mod closed;
mod commands;
mod csv;
mod device;
mod energy;
mod follow;
mod history;
mod omissions;
mod output;
mod parquet;
mod partial;
mod prequalify;
mod products;
mod readings;
mod report;
mod retry;
mod selection;
mod signals;
mod sorted;
mod source;
mod table;
#[cfg(test)]
mod testing;
mod turns;

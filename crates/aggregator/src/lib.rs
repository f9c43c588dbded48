//! The aggregator role, with its history, HTTP API and console.
//!
//! [`Aggregator`] merges what the gateways publish of its regions, and hands out immutable [`View`]s, from which the HTTP
//! threads answer without ever holding it up. Its chunks go to a [`history::HistoryWriter`], which owns the disk.
//! For other regions, the HTTP threads ask their owners.

mod access;
mod aggregator;
mod archive;
mod archive_gauges;
mod asking;
pub mod balance;
mod balancer;
mod certainty;
pub mod chunk;
pub mod cli;
mod cluster;
mod copies;
mod currency;
mod cut;
mod doubts;
mod driver;
mod feed;
mod feeds;
mod headcount;
pub mod history;
mod http;
mod layout;
mod loads;
mod marks;
mod notices;
mod packed;
mod places;
pub mod query;
mod reader;
mod recall;
mod recent;
mod region;
mod region_view;
mod reports;
mod response;
mod signers;
mod silence;
mod sources;
mod survival;
mod undone;
mod unheard;
mod unknown;
mod view;

pub use access::Spread;
pub use aggregator::{Aggregator, Repeated};
pub use copies::Copies;
pub use layout::Layout;
pub use marks::Marks;
pub use reader::Reader;
pub use region_view::RegionView;
pub use unknown::Unknown;
pub use view::{Selection, View};

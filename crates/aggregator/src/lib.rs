//! The aggregator role, with its history, HTTP API and console.
//!
//! [`Aggregator`] merges what the gateways publish, and hands out immutable [`View`]s, from which the HTTP
//! threads answer without ever holding it up. Its chunks go to a [`history::Keeper`], which owns the disk.

mod access;
mod aggregator;
mod archive;
pub mod balance;
mod balancer;
mod census;
pub mod chunk;
pub mod cli;
pub mod client;
mod cluster;
mod copies;
mod driver;
mod enrolment;
mod failover;
mod feed;
mod feeds;
mod headcount;
pub mod history;
mod http;
pub mod moment;
mod reader;
mod recall;
mod recent;
pub mod reply;
pub mod request;
mod response;
mod survival;
mod touch;
mod unheard;
mod view;

pub use aggregator::Aggregator;
pub use copies::Copies;
pub use reader::{Reader, UNSETTLED_LOG_WINDOWS, Unknown};
pub use view::{Selection, View};

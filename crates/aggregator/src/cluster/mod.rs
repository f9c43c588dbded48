//! What an aggregator knows of the other nodes, and how far it can rely on that.

pub mod copies;
pub mod currency;
pub mod headcount;
pub mod notices;
pub mod recovery;
pub mod reports;
pub mod service;

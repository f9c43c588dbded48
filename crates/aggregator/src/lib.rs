//! The aggregator role, with its history, HTTP API and console.
//!
//! [`Aggregator`] merges what the gateways publish of its regions, and hands out immutable [`View`]s, from which the HTTP
//! threads answer without ever holding it up. Its chunks go to a [`history::HistoryWriter`], which owns the disk.
//! For other regions, the HTTP threads ask their owners.
//!
//! | Folder | Has |
//! |---|---|
//! | `window` | Rows and chunks, and the one decision whether a window is `stale` or `final` |
//! | `cluster` | The other nodes' reports, the catalogue, and how current those are |
//! | `live` | The last eleven minutes of each region, from the streams |
//! | `history` | Chunks on disk, their repair, and the count that makes them final |
//! | `query` | Snapshots, and the answers made from them |
//! | `http` | The API and the console |

mod aggregator;
mod archive;
pub mod cli;
mod cluster;
mod driver;
pub mod history;
mod http;
mod live;
pub mod query;
mod window;

pub use aggregator::Aggregator;
pub use cluster::copies::Copies;
pub use live::balancer::Repeated;
pub use live::region_view::RegionView;
pub use query::access::Spread;
pub use query::marks::Marks;
pub use query::reader::Reader;
pub use query::unknown::Unknown;
pub use query::view::{Selection, View};
pub use window::layout::Layout;
pub use window::{balance, chunk};

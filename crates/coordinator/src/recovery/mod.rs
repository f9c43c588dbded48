//! What coordinators do after their log has lost entries: by a restore from a backup, a rollback or a rebuild.
//!
//! | Step | Module |
//! |---|---|
//! | Beforehand, the leader has other nodes keep notes of what a backup would lack | [`memos`], [`keepers`] |
//! | Notice that the log ends before a map that nodes have seen | [`shown`] |
//! | Begin a new history, stop the fleet, and find the nodes | `coordinator/histories.rs` |
//! | Get the newest roster back | [`roster`] |
//! | Name the readings that are gone, by the memos | [`missing`], [`setbacks`] |
//! | Name the time for which nothing vouches | [`unwitnessed`] |
//! | With no log at all, found the cluster from its archive | [`rebuild`] |
//!
//! What these steps write to the log is applied by `restore.rs` and `recovery.rs` of [`nordlicht_state`].

pub(crate) mod keepers;
pub(crate) mod memos;
pub(crate) mod missing;
pub mod rebuild;
pub(crate) mod roster;
pub(crate) mod setbacks;
pub(crate) mod shown;
pub(crate) mod unwitnessed;

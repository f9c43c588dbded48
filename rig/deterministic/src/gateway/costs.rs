//! What each kind of a gateway's work costs, in nanoseconds of one core, and what its socket holds.
//!
//! The parts of a live reading are from a profile of gateways with bundled devices on a Xeon, and add up to the
//! 295 ns that it showed. journal/simulated-overload.md says which of the others were measured.

/// A frame's share of the kernel's work, and sorting it by its header.
pub const RECEIVE: u64 = 30;
/// Decrypting a frame, and taking its reading into the intake.
pub const OPEN: u64 = 105;
/// Encoding a reading, and the rest of its commit.
pub const COMMIT: u64 = 85;
/// What a commit and the loads between two commits do for each enrolled seat, heard or not.
pub const SEAT: u64 = 40;
/// Encoding, comparing and publishing a window that a commit adds to, however few readings it adds. That is 2,400 ns on a
/// feeder of 1,600 seats, and a simulated feeder has about 20.
pub const PLANE: u64 = 30;
/// An old reading's share of opening its batch, and queueing the reading.
pub const QUEUE: u64 = 15;
/// In place of [`OPEN`] and [`COMMIT`], for an old reading that is taken with many others. With its share of a frame
/// and an ack, and its copy, an old reading then costs 0.6 of a live one. `drills/overload/play` prints that as `old_cost`.
pub const BULK: u64 = 143;
/// Taking a reading from another gateway's block.
pub const COPY: u64 = 10;
/// Sealing and sending an ack.
pub const ACK: u64 = 86;
/// Deriving a device's key, opening its frame and sealing a route.
pub const ROUTE: u64 = 300;
/// Decoding a reading of the log for its fingerprint, on a thread of its own.
pub const RECALL: u64 = 20;
/// Uniting a reading with those that the log has, on the log's thread.
pub const UNITE: u64 = 20;

/// In calm, one ack covers two readings, and a commit has two of each seat, in three planes.
pub const LIVE_READING: u64 = RECEIVE + OPEN + COMMIT + COPY + (ACK + SEAT) / 2 + 3 * PLANE / 40;

/// The frames that 64 MB of kernel buffers hold, in full datagrams.
pub const SOCKET_FRAMES: u64 = 900_000;
/// The frames that one call takes from them.
pub const BATCH_FRAMES: u64 = 8000;

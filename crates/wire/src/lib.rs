//! The frames and commands that devices exchange with the servers. `docs/protocol.md` is the reference.
//!
//! A frame is a 16-byte clear header, a ciphertext and a 16-byte tag. The header is the nonce, and
//! gives the frame's length, so a bundle is nothing but frames laid end to end.

#![no_std]

mod ack;
mod batch;
mod bundle;
mod bytes;
mod command;
pub mod drift;
mod feeder_region;
mod frame;
mod headroom;
mod key_list;
mod keys;
mod live_batch;
mod notice;
mod reading;
mod reminder;
mod route;
mod server_list;
mod session;
mod slot;
mod summary;
mod time;
mod uplink;
mod vote;

pub use ack::{Ack, Credit, Refusal, Verdict};
pub use batch::Batch;
pub use bundle::{Frames, frames};
pub use command::{
    Anchor, Command, CommandHead, Counted, Epoch, Fence, Limit, MAX_ANCHORS, MAX_COUNTED, MAX_LIMITS, Switch,
};
pub use ed25519_dalek::{SigningKey, VerifyingKey};
pub use feeder_region::FeederRegion;
pub use frame::{HEADER, Kind, Rejected, TAG, open_body, seal_draft};
pub use headroom::{Connection, Headroom, HeadroomReport, ScaledHeadroom};
pub use key_list::KeyList;
pub use keys::{Key, MasterKey, MasterKeys};
pub use live_batch::LiveBatch;
pub use notice::{Notice, Says};
pub use reading::{Class, Mode, Reading, ReadingHead, State, Values};
pub use reminder::Reminder;
pub use route::{Join, Route, Servers};
pub use server_list::{ListedServer, ServerList};
pub use session::{Claim, Hello, HelloHead, Meter, Place, Ticket, Wait, Welcome};
pub use slot::{DeviceId, FeederId, Interval, RegionId, Seat, SeatId, Window, phase_ms};
pub use summary::{Stretch, Summary};
pub use time::{ClusterTime, Mono};
pub use uplink::{ENVELOPE, unwrap_envelope, wrap_envelope};
pub use vote::{Summons, Vote};

/// The version of the device protocol, which hellos and commands state.
pub const VERSION: u8 = 3;

/// The largest datagram between a device or concentrator and a server.
pub const MAX_DATAGRAM: usize = 1200;
/// The length of a window.
pub const WINDOW_MS: u64 = 200;
/// How many windows late a reading may be: 10 minutes.
pub const HORIZON_WINDOWS: u64 = 3000;
/// A gateway saves no reading that is dated further ahead of its clock than this.
pub const MAX_AHEAD_MS: u64 = 500;
/// The longest time for which one command holds a setpoint.
pub const MAX_HOLD_MS: u16 = 2000;
/// An activation of 1.0. Positive activations raise the frequency: less load, more injection.
pub const FULL_ACTIVATION: i16 = 1000;

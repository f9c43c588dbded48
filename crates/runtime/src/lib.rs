//! Sockets, clocks, disks and configuration under every role.
//!
//! A driver loads a [`NodeConfig`], starts a [`Node`], and then alternates between [`Node::wait`],
//! [`Node::try_recv`] and [`Handle::flush`].

mod again;
pub mod cli;
mod clock;
mod config;
mod counters;
mod disk;
mod drill;
pub mod files;
mod folder;
mod folder_watch;
pub mod health;
mod last_version;
mod legacy;
mod link;
mod listener;
mod logging;
mod memory;
mod node;
mod provision;
mod reload;
mod scheduler;
mod tcp;
mod udp;
mod wake;

pub use again::start_again_if_asked;
/// Unlike the standard ones, they don't panic when the reader of a pipe has gone.
pub use anstream::{eprintln, println};
pub use clock::{steady_us, thread_time, true_monotonic_us};
pub use config::{
    ApiTls, ArchiveConfig, ArchiveKey, ClusterSpec, ConcentratorConfig, Counts, DrillConfig, Fleet, Initial,
    NodeConfig, NodeSpec, Retention, Secrets, TUNNEL_NAME, TunnelConfig, TunnelSpec, free_port,
};
pub use disk::RealDisk;
pub use drill::{Cut, Direction, DrillControl, Faults, Party};
pub use files::owner_file;
pub use folder::folder_id;
pub use link::{MAX_MESSAGE_BYTES, ask_coordinator, show_token, show_token_to};
pub use listener::{Listener, Place};
pub use logging::{finish_logging, start_logging};
pub use memory::{advise_huge_pages, prefetch, prefetch_all, prefetch_at, prefetch_bytes, preload};
pub use node::{Handle, Node};
pub use provision::{ClusterDir, FORM_CLUSTER, FactoryKeys, PresentDir, Rotated, RotationStep, provision};
pub use scheduler::take_short_slices;
pub use tcp::{listen_tcp, queued_bytes, since_last_data};
pub use udp::{DeviceSocket, RecvBatch, SendBatch, Taken, XdpConfig};
pub use wake::{Waker, wait_readable};

/// Bytes from the operating system's generator.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    ring::rand::SecureRandom::fill(&ring::rand::SystemRandom::new(), &mut bytes)
        .expect("getrandom cannot fail once the kernel has booted");
    bytes
}

//! What is the same in every run.

use nordlicht_wire::MasterKey;

pub const TELEMETRY: MasterKey = MasterKey([1; 32]);

pub const CONTROL: MasterKey = MasterKey([2; 32]);

pub const COMMAND_SEED: [u8; 32] = [3; 32];

pub const TOKEN_SEED: [u8; 32] = [4; 32];

pub const WALL_AT_START_US: u64 = 1_800_000_000_000_000;

pub const REGIONS: u16 = 2;

pub const FEEDER_SIZES: [u32; 6] = [24, 30, 20, 12, 16, 18];

//! A region's recent windows, as the gateways' and controllers' streams build them in memory.

pub mod balancer;
pub mod debt;
pub mod delivery;
pub mod feed;
pub mod feeder_loads;
pub mod feeds;
pub mod loads;
pub mod packed;
pub mod recall;
pub mod recent;
pub mod region;
pub mod region_view;
pub mod response;

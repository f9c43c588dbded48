//! Majority leases and cluster time.

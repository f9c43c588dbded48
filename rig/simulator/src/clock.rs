//! The real time, as shards read it. A test may give its thread another.

#[cfg(not(test))]
pub use nordlicht_runtime::true_monotonic_us;

#[cfg(test)]
thread_local! {
    pub static TEST_US: std::cell::Cell<Option<u64>> = const { std::cell::Cell::new(None) };
}

#[cfg(test)]
pub fn true_monotonic_us() -> u64 {
    TEST_US.get().unwrap_or_else(nordlicht_runtime::true_monotonic_us)
}

//! The command path, from frequency digests through controller, relay and concentrator.

pub mod cli;
pub mod concentrator;
pub mod controller;
pub mod estimator;
pub mod live;
pub mod relay;
pub mod votes;

/// No holder of a lock in this crate leaves its data half changed, so poisoning says nothing.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

//! Switches for measuring alternatives. Not for production.

use std::sync::LazyLock;

/// Sends each commit to a third gateway too, and acks once any two of the three have it.
pub static TWO_OF_THREE: LazyLock<bool> = LazyLock::new(|| std::env::var_os("TWO_OF_THREE").is_some());
/// Opens every old reading and duplicate, and grants the largest credit.
pub static NO_CREDITS: LazyLock<bool> = LazyLock::new(|| std::env::var_os("NO_CREDITS").is_some());

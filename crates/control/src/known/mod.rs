//! The estimator over known meters, beside the one in use.

pub mod digester;
pub mod estimator;
pub mod panel;

pub fn knob(index: usize, default: u32) -> u32 {
    static K: std::sync::LazyLock<Vec<Option<u32>>> = std::sync::LazyLock::new(|| {
        (0..10).map(|i| std::env::var(format!("K{i}")).ok().map(|v| v.parse().unwrap())).collect()
    });
    K[index].unwrap_or(default)
}

//! Counters that several threads add to.

use std::sync::atomic::{AtomicU64, Ordering};

use nordlicht_core::message::member::Report;

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// Adds to what the report has, so that several sockets can share a name.
pub fn add_to(report: &mut Report, prefix: &str, name: &str, count: u64) {
    *report.counters.entry(format!("{prefix}_{name}")).or_default() += count;
}

/// Declares a struct of counters, each reported under its field's name.
macro_rules! counters {
    ($name:ident { $($(#[$doc:meta])* $field:ident,)* }) => {
        #[derive(Default)]
        pub struct $name {
            $($(#[$doc])* pub $field: $crate::counters::Counter,)*
        }

        impl $name {
            pub fn add_to(&self, report: &mut nordlicht_core::message::member::Report, prefix: &str) {
                $($crate::counters::add_to(report, prefix, stringify!($field), self.$field.get());)*
            }
        }
    };
}
pub(crate) use counters;

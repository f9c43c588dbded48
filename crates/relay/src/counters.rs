//! What a relay counts of devices' frames.

use std::ops::AddAssign;

use nordlicht_core::message::member::Report;
use nordlicht_wire::Rejected;

/// Takes each counter's field, and its name in a report.
macro_rules! counters {
    ($($field:ident: $name:literal,)*) => {
        #[derive(Default)]
        pub struct Counters {
            $(pub $field: u64,)*
        }

        impl AddAssign for Counters {
            fn add_assign(&mut self, other: Self) {
                $(self.$field += other.$field;)*
            }
        }

        impl Counters {
            pub fn add_to(&self, report: &mut Report) {
                report.counters.extend([$(($name.into(), self.$field),)*]);
            }
        }
    };
}

counters! {
    hellos: "relay_hellos",
    shed_hellos: "relay_shed_hellos",
    lookups: "relay_lookups",
    old_key_hellos: "relay_hellos_with_old_keys",
    votes: "relay_votes",
    malformed: "relay_refused_malformed",
    forged: "relay_refused_forged",
    replayed: "relay_refused_replayed",
    not_enrolled: "relay_refused_not_enrolled",
    stray_votes: "relay_refused_stray_votes",
    dropped_votes: "votes_dropped",
}

impl Counters {
    /// Takes what came of one frame.
    pub fn note(&mut self, outcome: Result<(), Rejected>) {
        match outcome {
            Ok(()) => {}
            Err(Rejected::Malformed) => self.malformed += 1,
            Err(Rejected::Forged) => self.forged += 1,
        }
    }
}

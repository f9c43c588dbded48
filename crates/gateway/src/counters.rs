//! What became of every frame.

use nordlicht_core::message::member::Report;

macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident),* $(,)?) => {
        #[derive(Clone, Debug, Default)]
        pub struct Counters {
            $($(#[$doc])* pub $name: u64),*
        }

        impl Counters {
            /// Adds to what the report has.
            pub fn add_to(&self, report: &mut Report) {
                $(*report.counters.entry(concat!("gateway_", stringify!($name)).to_owned()).or_default() += self.$name;)*
            }
        }
    };
}

counters! {
    /// Frames of readings that were decrypted, whatever then became of them.
    frames_opened,
    readings_accepted,
    /// Those of them whose acks have been sent.
    readings_acked,
    /// Those of the accepted that came too late to be live.
    backlog_accepted,
    /// Those of the late ones that were taken many at a time.
    backlog_in_bulk,
    /// Those that have had to wait for the lane, new or not.
    backlog_queued,
    turns_granted,
    duplicates_accepted,
    /// The windows that commits have added to, and the seats of their feeders. Part of a commit's cost is for each.
    planes_committed,
    seats_committed,
    /// Read from the log, by a new owner or for a device that can't match its acks.
    readings_recalled,
    /// Decoded as they came from another gateway, so that the log need not be read for them.
    readings_summed,
    headroom_reports,
    routes_sent,
    refused_too_old,
    refused_future_dated,
    refused_invalid,
    refused_not_enrolled,
    refused_moved,
    /// Another reading of the device has the slot.
    refused_slot_taken,
    rejected_malformed,
    rejected_forged,
    /// No device has ever had the seat, so there is no key to answer with.
    rejected_unknown_seat,
    /// The gateway has no map or time yet, or has not yet opened the feeder.
    shed_not_ready,
    /// The disk has fallen too far behind.
    shed_disk_behind,
    /// Old readings for which the lane had no room.
    shed_backlog,
    /// Their device has sent more than any credit allows.
    shed_over_credit,
    shed_duplicates,
    /// Their commit was given up or came too late, or the copy differs in a duplicate's window.
    shed_acks,
    shed_joins,
    /// Repeated, overtaken, for another gateway's feeder, or part of a flood.
    shed_headroom_reports,
    /// An enrolment that this gateway has yet to hear of may have ended the seat.
    shed_roster_unsure,
    /// Dated a little ahead. The device's retry will be in time.
    shed_early,
    /// For another gateway's feeder, and beyond the rate at which those are answered.
    shed_strays,
    /// Commits that the copy did not confirm in time. Their readings were not acked.
    copies_unconfirmed,
    copies_rejected,
    blocks_fetched,
    readings_fetched,
}

//! Which meters are enough for an estimate, after an enrolment or beside a dark island.

use nordlicht_controller::estimator::Estimator;
use nordlicht_core::ClusterTime;
use nordlicht_core::message::digest::Vote;
use nordlicht_core::message::obstacles::NoEstimate;
use nordlicht_core::panel::Panel;
use nordlicht_core::safeguards::Quorum;
use nordlicht_wire::{MasterKey, Seat, phase_ms};

/// One feeder on links without delay. All of its running meters vote, as those do that their relays have invited.
#[derive(Default)]
struct Region {
    estimator: Estimator,
    /// The relays'.
    panel: Panel,
    ms: u64,
}

impl Region {
    fn of(enrolled: u32, counted: u32) -> Self {
        let mut region = Self::default();
        region.enrol(enrolled);
        region.estimator.on_counted(counted);
        region
    }

    fn enrol(&mut self, enrolled: u32) {
        self.panel = Panel::of(enrolled);
        self.estimator.configure(&[(0, enrolled, [0, 1])]);
    }

    fn lack(&self) -> Option<NoEstimate> {
        self.estimator.lack(ClusterTime((1_000_000 + self.ms) * 1000))
    }

    /// So many meters each say a frequency. Returns the estimate in each millisecond.
    fn run(&mut self, duration_ms: u64, meters: &[(usize, u16)]) -> Vec<Option<u16>> {
        let each_ms = |_| {
            self.ms += 1;
            let now = ClusterTime((1_000_000 + self.ms) * 1000);
            let values = meters.iter().flat_map(|&(count, mhz)| std::iter::repeat_n(mhz, count));
            for (seat, frequency_mhz) in (0..).map(|index| Seat { feeder: 0, index }).zip(values) {
                if u64::from(phase_ms(seat)) == self.ms % 200 {
                    let rank = self.panel.rank(MasterKey([1; 32]).key_and_lot(seat.index).1, now);
                    let vote =
                        Vote { seat, rank, rests: false, window: now.window(), frequency_mhz, arrived: now };
                    self.estimator.on_vote(now, &vote);
                }
            }
            (0..2).for_each(|relay| self.estimator.on_report(relay, now));
            self.estimator.update(now);
            self.estimator.frequency_mhz(now)
        };
        (0..duration_ms).map(each_ms).collect()
    }
}

#[track_caller]
fn assert_all(estimates: &[Option<u16>], expected: Option<u16>) {
    assert_eq!(estimates.iter().enumerate().find(|(_, it)| **it != expected), None, "not {expected:?}");
}

#[test]
fn an_enrolment_of_devices_that_are_off_interrupts_nothing() {
    for (running, enrolled) in [(12, 32), (12, 9000), (60, 600_060), (60, 1_700_000), (3000, 600_000)] {
        let mut region = Region::of(running, running);
        region.run(1500, &[(running as usize, 49_900)]);
        region.panel = Panel::of(enrolled);
        assert_all(&region.run(1000, &[(running as usize, 49_900)]), Some(49_900));
        region.enrol(enrolled);
        assert_all(&region.run(2000, &[(running as usize, 49_900)]), Some(49_900));
        assert_all(&region.run(500, &[(running as usize, 50_200)])[200..], Some(50_200));
    }
}

#[test]
fn nor_does_it_keep_a_new_controller_from_an_estimate() {
    for (running, enrolled) in [(12, 32), (12, 9000), (60, 600_060), (20, 1_700_000)] {
        let mut region = Region::of(enrolled, running);
        assert_all(&region.run(2500, &[(running as usize, 49_900)])[1500..], Some(49_900));
    }
}

#[test]
fn nor_does_it_bring_back_the_quorum_of_devices_that_were_revoked() {
    let mut region = Region::of(100, 100);
    region.enrol(12);
    region.estimator.on_counted(100);
    region.enrol(100);
    region.estimator.on_counted(12);
    assert_all(&region.run(1500, &[(12, 49_900)])[1000..], Some(49_900));
}

#[test]
fn a_controller_that_starts_in_an_outage_goes_by_the_logged_quorum_until_an_operator_lowers_it() {
    let mut region = Region::of(80, 6);
    region.estimator.on_logged(Quorum { meters: 16, lowered: 0 });
    assert_all(&region.run(2500, &[(6, 49_900)]), None);
    assert_eq!(region.lack(), Some(NoEstimate::TooFewMeters));
    region.estimator.on_logged(Quorum { meters: 3, lowered: 7 });
    assert_all(&region.run(1500, &[(6, 49_900)])[1000..], Some(49_900));
    assert_eq!((region.lack(), region.estimator.raise()), (None, None));
}

#[test]
fn a_raise_holds_before_it_is_logged_and_is_forgotten_only_when_the_quorum_is_lowered() {
    let mut region = Region::of(80, 40);
    let mut after = |logged: (u32, u64), counted| {
        region.estimator.on_logged(Quorum { meters: logged.0, lowered: logged.1 });
        region.estimator.on_counted(counted);
        (region.estimator.quorum(), region.estimator.raise().map(|it| (it.meters, it.lowered)))
    };
    assert_eq!(after((2, 0), 6), (Some(16), Some((16, 0))));
    assert_eq!(after((16, 0), 6), (Some(16), None));
    assert_eq!(after((3, 7), 6), (Some(3), None));
    assert_eq!(after((1, 8), 10), (Some(5), Some((5, 8))), "it is never under half of the tickets");
}

#[test]
fn an_outage_lowers_no_quorum_and_devices_that_start_raise_it() {
    let mut region = Region::of(100, 12);
    assert_all(&region.run(1500, &[(12, 49_900)])[1000..], Some(49_900));
    for counted in [100, 12] {
        region.estimator.on_counted(counted);
        assert_all(&region.run(1500, &[(12, 49_900)])[10..], None);
    }
    assert_all(&Region::of(100, 0).run(1500, &[(12, 49_900)]), None);
}

#[test]
fn meters_that_nobody_asked_have_no_say_while_the_quota_calls_enough() {
    let mut region = Region::of(600_000, 2000);
    region.run(3000, &[(2000, 50_000)]);
    let meters = region.estimator.meters_of(0);
    assert!(meters[0] < 2000.0 && 2000.0 < meters[1], "{meters:?} is no sample");
}

#[test]
fn the_few_meters_of_a_tiny_region_are_asked_to_use_both_relays() {
    let quotas = [20, 100].map(|running| {
        let mut region = Region::of(100, running);
        region.run(1500, &[(running as usize, 50_000)]);
        region.estimator.quota()
    });
    assert_eq!(quotas, [u8::MAX, 16]);
}

/// The estimates from 0.8 s after most meters have gone.
fn beside_dark_island(island: (usize, u16), grid_mhz: u16) -> Vec<Option<u16>> {
    let (mut region, grid) = (Region::of(100, 100), (100 - island.0, grid_mhz));
    region.run(1000, &[(100, 50_000)]);
    assert_all(&region.run(3000, &[grid, island])[1000..], Some(island.1));
    region.run(4000, &[grid]).split_off(800)
}

#[test]
fn dissenters_that_are_left_take_the_estimate_back_towards_50_hz() {
    for island in [60, 80] {
        for (grid_mhz, estimate_mhz) in [(50_000, 50_000), (49_450, 49_450), (50_040, 50_000)] {
            assert_all(&beside_dark_island((island, 49_000), grid_mhz), Some(estimate_mhz));
        }
        assert_all(&beside_dark_island((island, 51_000), 50_300), Some(50_300));
    }
}

#[test]
fn they_neither_start_an_activation_nor_reverse_or_raise_one() {
    assert_all(&beside_dark_island((75, 49_800), 50_090), Some(50_000));
    for (gone_mhz, left_mhz) in [(50_000, 49_800), (49_800, 50_300), (49_900, 49_500)] {
        assert_all(&beside_dark_island((60, gone_mhz), left_mhz), None);
    }
}

/// 60 meters say 50 Hz and 40 say 49.8, and the 60 fall silent. They were an island that has gone dark, and the 40 are
/// the grid. Or they were the grid, and the 40 lie. The votes are the same, so only the end differs.
#[test]
fn outvoted_meters_that_are_left_bring_no_command_for_a_minute_and_that_is_said() {
    for are_liars in [false, true] {
        let mut region = Region::of(100, 100);
        region.run(1000, &[(100, 50_000)]);
        region.run(3000, &[(40, 49_800), (60, 50_000)]);
        assert!(region.run(1000, &[(40, 49_800)]).iter().flatten().all(|mhz| *mhz == 50_000));
        for _ in 0..58 {
            assert_all(&region.run(1000, &[(40, 49_800)]), None);
            assert_eq!(region.lack(), Some(NoEstimate::Outvoted));
        }
        if are_liars {
            let estimates = region.run(4000, &[(40, 49_800), (60, 50_000)]);
            assert!(estimates.iter().flatten().all(|mhz| *mhz == 50_000));
            assert_all(&estimates[1000..], Some(50_000));
        } else {
            assert_all(&region.run(4000, &[(40, 49_800)])[2000..], Some(49_800));
        }
        assert_eq!(region.lack(), None);
    }
}

#[test]
fn after_a_silence_the_first_votes_renew_only_what_devices_still_hold() {
    let first_estimate = |before_mhz, silent_ms, mhz| {
        let mut region = Region::of(1000, 1000);
        region.run(1500, &[(1000, before_mhz)]);
        region.run(silent_ms, &[]);
        let estimates = region.run(190, &[(1000, mhz)]);
        estimates.into_iter().flatten().next()
    };
    assert_eq!([50_000, 49_800].map(|mhz| first_estimate(mhz, 500, mhz)), [Some(50_000), Some(49_800)]);
    for (before_mhz, silent_ms, mhz) in [(50_000, 500, 49_800), (49_800, 500, 50_000), (49_800, 2000, 49_800)]
    {
        assert_eq!(first_estimate(before_mhz, silent_ms, mhz), None);
    }
}

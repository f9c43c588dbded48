//! Which meters are enough for an estimate, after an enrolment or beside a dark island.

use nordlicht_controller::estimator::Estimator;
use nordlicht_core::census::Census;
use nordlicht_core::message::census::{Claims, Muster, Return};
use nordlicht_core::message::digest::Vote;
use nordlicht_core::panel::Panel;
use nordlicht_core::{ClusterTime, Mono};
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
fn devices_that_leave_come_off_the_count_once_whatever_an_older_count_says() {
    // The enrolled and the revoked afterwards, and how many of 40 that had run are then sure to be left.
    for (before, enrolled, revoked, left) in
        [(80, 50, 30, 10), (80, 80, 30, 10), (80, 50, 0, 10), (40, 25, 15, 25), (80, 200, 0, 40)]
    {
        let muster = Muster { ran: 0, ended: revoked.max(before - enrolled.min(before)), revoked };
        let mut region = Region::of(before, 40);
        let older = region.estimator.tally();
        region.enrol(enrolled);
        region.estimator.on_counted(40);
        for _ in 0..2 {
            region.estimator.on_muster(muster);
            region.estimator.on_tally(older);
        }
        let mut restarted = Region::of(enrolled, 0);
        restarted.estimator.on_tally(older);
        restarted.estimator.on_muster(muster);
        assert_eq!([region, restarted].map(|it| it.estimator.counted()), [Some(left); 2], "{enrolled}");
    }
}

/// The count of a region in which 40 of 80 have run, after each of these: the enrolled, and a muster's three numbers.
fn counted_after(steps: &[[u32; 4]]) -> Option<u32> {
    let mut region = Region::of(80, 40);
    for &[enrolled, ran, ended, revoked] in steps {
        region.enrol(enrolled);
        region.estimator.on_muster(Muster { ran, ended, revoked });
        region.estimator.on_counted(ran);
    }
    region.estimator.counted()
}

#[test]
fn devices_that_have_moved_stay_in_the_count_until_they_are_known_to_have_left() {
    let (move_34, revoke_unused) = ([80, 6, 34, 0], [40, 6, 74, 40]);
    assert_eq!(counted_after(&[move_34, revoke_unused]), Some(40));
    assert_eq!(counted_after(&[revoke_unused]), Some(40), "in one step");
    assert_eq!(counted_after(&[move_34, [80, 40, 34, 0], [50, 10, 64, 30]]), Some(10), "they have greeted");
    assert_eq!(counted_after(&[[50, 10, 30, 0]]), Some(10), "to another region");
}

#[test]
fn a_revocation_waits_for_the_relay_that_knows_more_devices_unless_that_is_silent() {
    let mut census = Census::default();
    let mut muster_after = |ms: u32, relay: u16, ran, ended| {
        let claims = Claims { muster: Muster { ran, ended, revoked: ended }, ..Claims::default() }.into();
        let one = Return { register: relay.into(), round: ms, claims, ..Return::default() };
        census.on_returns(Mono(1000 * u64::from(ms)), relay, [one]);
        census.muster(0, 40)
    };
    assert_eq!(muster_after(1000, 0, 40, 0), (0, None));
    assert_eq!(muster_after(1010, 1, 6, 40), (6, None));
    assert_eq!(muster_after(2000, 1, 6, 40), (6, Some(40)));
    assert_eq!(muster_after(2010, 0, 40, 40), (40, Some(40)));
}

#[test]
#[ignore = "known issue"]
fn known_moved_devices_stay_in_quorum() {
    let moved_out_and_replaced = counted_after(&[[80, 10, 30, 0]]);
    let moved_while_off_and_revoked = counted_after(&[[80, 10, 30, 0], [50, 10, 60, 30]]);
    let counts = [moved_out_and_replaced, moved_while_off_and_revoked];
    assert!(counts.iter().all(|it| *it <= Some(40)), "it has got worse: {counts:?}");
    assert!(counts == [Some(10); 2], "known issue: 10 devices are left, and the quorum goes by {counts:?}");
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

#[test]
#[ignore = "known issue"]
fn known_survivors_wait_a_minute() {
    let mut region = Region::of(100, 100);
    region.run(1000, &[(100, 50_000)]);
    region.run(3000, &[(40, 49_800), (60, 50_000)]);
    let waited_ms = region.run(63_000, &[(40, 49_800)]).iter().position(|it| *it == Some(49_800));
    let waited_ms = waited_ms.expect("it has got worse");
    assert!(
        waited_ms < 2000,
        "known issue: the meters beside a dark island are followed after {waited_ms} ms"
    );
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

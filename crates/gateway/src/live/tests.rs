//! A feeder's readings, reports and hellos, through to its load.

use nordlicht_core::disk::MemoryDisk;
use nordlicht_core::loads::join::{self, FORGOTTEN_MS, Joined};
use nordlicht_core::message::census::{Entry, Excerpt, Place, Word};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power;
use nordlicht_core::roster::SeatTable;
use nordlicht_core::{ClusterTime, Mono, Roster};
use nordlicht_store::Row;
use nordlicht_wire::{
    Claim, Class, Headroom, HeadroomReport, Interval, Meter, ReadingHead, Seat, SeatId, State, Values,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::headroom::Headrooms;
use super::{Baselines, Latest};

/// Cluster time when the gateway's clock is 0.
const START_MS: u64 = 1_800_000_000_000;
const RATING_W: u32 = 100_000;
const RELAYS: [u16; 2] = [4, 7];

/// A new owner of feeder 0.
struct Owner {
    headrooms: Headrooms,
    table: SeatTable,
    now_ms: u64,
}

/// The hello of a device that offers 3 kW up, with a ticket of 9 s.
fn word(seat: SeatId, counter: u32, baseline_w: i32) -> Word {
    let claim = Some(Claim { baseline_w, up_w: 3000, ..Claim::default() });
    let entry = Entry { seat, device: seat, hello: (1, counter), claim, life_ms: 9000, ..Entry::default() };
    Word { entry, ..Word::default() }
}

fn excerpt(words: &[Word]) -> Excerpt {
    let (words, covers) = (words.iter().copied().collect(), Some(Default::default()));
    Excerpt { feeder: 0, asker: 0, words, until: Place::default(), covers, is_copied: true }
}

fn values(power_w: i32, holds_command: bool) -> Values {
    Values::new(power_w, 50_000, State::new(Class::Battery, holds_command, 7))
}

impl Owner {
    fn new(seats: u32, now_ms: u64) -> Self {
        let table = SeatTable::clone(Roster::numbered(&[seats], 1).table(0).unwrap());
        let mut owner = Self { headrooms: Headrooms::default(), table, now_ms };
        owner.load_after(0);
        owner
    }

    fn time(&self) -> ClusterTime {
        ClusterTime((START_MS + self.now_ms) * 1000)
    }

    fn read(&mut self, index: SeatId, values: Values, report: u8) {
        let (seat, time_ms) = (Seat { feeder: 0, index }, self.time().ms());
        let head = ReadingHead { seat, time_ms, interval: Interval::Ms200, boot: 1, report };
        self.headrooms.seats(self.table.seats() as usize)[index as usize].on_reading(&head, &values, time_ms);
        self.headrooms.dormant.wake([index].into_iter());
    }

    /// Of edition 1.
    fn report(&mut self, index: SeatId, baseline_w: i32) {
        let report = HeadroomReport {
            seat: Seat { feeder: 0, index },
            number: (1, self.now_ms as u32),
            edition: 1,
            meter: Meter::Quick,
            connection: Default::default(),
            headroom: Headroom { baseline_w, up_w: 3000, down_w: 0 }.into(),
        };
        assert!(self.headrooms.on_report(&report, self.table.seats() as usize));
    }

    fn answer(&mut self, relay: u16, excerpt: &Excerpt) {
        self.headrooms.on_excerpt(relay, Mono(self.now_ms * 1000), excerpt, &self.table);
    }

    fn greet(&mut self, words: &[Word]) {
        self.answer(RELAYS[0], &excerpt(words));
    }

    fn end(&mut self, seat: SeatId) {
        self.table = self.table.changed(self.table.ids_with(&[]), &[(seat, false)], self.time().window());
    }

    fn load_after(&mut self, ms: u64) -> Load {
        self.now_ms += ms;
        self.headrooms.follow_register(Mono(self.now_ms * 1000), RELAYS, &self.table, RATING_W);
        self.headrooms.load(0, self.time(), &self.table, RATING_W).unwrap_or_default()
    }

    /// What its disk has after a power cut, for the next owner.
    fn saved(&self) -> Baselines {
        let (disk, mut baselines) = (MemoryDisk::new(), Baselines::default());
        let silent = self.headrooms.silent(self.time());
        baselines.keep(0, self.time(), self.headrooms.latest().iter().copied(), &silent);
        baselines.write(&disk).unwrap();
        disk.power_cut();
        Baselines::read(&disk)
    }
}

/// A seat's newest words, each with its time, kept plainly.
#[derive(Clone, Copy, Default)]
struct Plain {
    reading: Option<(u64, i32, bool, u8)>,
    baseline_w: Option<i32>,
    hello: Option<(u64, Word)>,
    ticket_until_ms: u64,
}

impl Plain {
    fn words(&self, now_ms: u64) -> (Option<join::Reading>, Option<join::Hello>) {
        let age_ms = |time_ms: u64| Some((now_ms - time_ms) as i32).filter(|it| *it < FORGOTTEN_MS);
        let reading = self.reading.and_then(|(time_ms, power_w, holds_command, named)| {
            let (baseline_w, is_current) =
                (self.baseline_w.map(i64::from), self.baseline_w.is_some() && named == 1);
            Some(join::Reading {
                age_ms: age_ms(time_ms)?,
                power_w: power_w.into(),
                holds_command,
                baseline_w,
                is_current,
            })
        });
        let hello = self.hello.and_then(|(time_ms, Word { entry, .. })| {
            let Claim { baseline_w, meter, .. } = entry.claim?;
            Some(join::Hello {
                age_ms: age_ms(time_ms)?,
                baseline_w: baseline_w.into(),
                headroom: power::Headroom { up_w: 3000, down_w: 0 },
                meter,
                lacks_acks: entry.lacks_acks,
                is_joining: entry.is_joining,
                has_ticket: now_ms < self.ticket_until_ms,
            })
        });
        (reading, hello)
    }
}

/// Neither the seats that are passed over as usual nor the dormant ones may change the sum. Each step is a second, as
/// long as a ticket's end may be late.
#[test]
fn a_load_is_the_rule_applied_to_every_seat_whichever_speak_fall_silent_or_are_forgotten() {
    const SEATS: u32 = 700;
    let (rng, mut owner) = (&mut SmallRng::seed_from_u64(1), Owner::new(SEATS, 0));
    let (mut plain, mut dormant_steps, mut parts) = (vec![Plain::default(); SEATS as usize], 0, [0; 3]);
    for step in 1..1500 {
        owner.now_ms += 1;
        let speaking = if step % 800 < 40 { 0.8 } else { 0.002 };
        for (index, plain) in (0..).zip(&mut plain) {
            if rng.random_bool(speaking / 4.0) {
                owner.report(index, *plain.baseline_w.insert(rng.random_range(-3000..3000)));
            }
            if rng.random_bool(speaking) {
                let (power_w, holds, named) =
                    (rng.random_range(-3000..3000), rng.random(), rng.random_range(0..3));
                owner.read(index, values(power_w, holds), named);
                plain.reading = Some((owner.now_ms, power_w, holds, named));
            }
        }
        owner.now_ms += 999;
        for (index, plain) in (0..).zip(&mut plain) {
            if let Some((time_ms, power_w, holds, named)) =
                plain.reading.as_mut().filter(|_| rng.random_bool(speaking / 2.0))
            {
                *time_ms = owner.now_ms;
                owner.read(index, values(*power_w, *holds), *named);
            }
            if rng.random_bool(speaking / 4.0) {
                let mut word = word(index, step, rng.random_range(-3000..3000));
                word.entry.lacks_acks = rng.random_bool(0.3);
                word.entry.is_joining = (index + step) % 3 == 0;
                word.entry.claim.as_mut().unwrap().meter =
                    Meter::from_bits(rng.random_range(0..5_u8).saturating_sub(2));
                word.entry.claim.take_if(|_| rng.random_bool(0.05));
                // The other relay passes the same hello on, and may be late with an earlier one.
                owner.greet(&[word]);
                owner.answer(RELAYS[1], &excerpt(&[word, self::word(index, step - 1, 1)]));
                word.entry.is_joining |= plain.ticket_until_ms + 1000 <= owner.now_ms;
                (plain.hello, plain.ticket_until_ms) = (Some((owner.now_ms, word)), owner.now_ms + 9000);
            }
        }

        let load = owner.load_after(0);
        let (mut joined, mut heard) =
            (Joined { is_whole: load.joined.is_whole, ..Joined::default() }, (0, 0));
        let mut idle = power::Headroom::default();
        for (reading, hello) in plain.iter().map(|it| it.words(owner.now_ms)) {
            hello.inspect(|it| joined.count(it, 1, 1));
            if joined.place(reading.as_ref(), hello.as_ref(), 1, &mut idle) {
                let reading = reading.unwrap();
                heard = (heard.0 + 1, heard.1 + reading.power_w);
                idle.up_w += 3000 * i64::from(!reading.holds_command && reading.baseline_w.is_some());
            }
        }
        assert_eq!(load.idle, idle, "step {step}");
        assert_eq!((load.joined, (load.devices, load.power_w)), (joined, heard), "step {step}");
        dormant_steps += u32::from(owner.headrooms.dormant.is_in_use());
        (0..3).for_each(|it| parts[it] += [joined.telling, joined.quiet, joined.gone][it].seats);
    }
    assert!(dormant_steps > 1300 && parts.iter().all(|it| *it > 1000), "{dormant_steps} {parts:?}");
}

#[test]
fn a_device_that_goes_offline_between_two_reports_counts_with_a_baseline_and_not_its_power_under_relief() {
    let mut owner = Owner::new(2, 0);
    owner.greet(&[word(0, 1, 2000)]);
    owner.now_ms += 1000;
    for seat in 0..2 {
        owner.report(seat, 2200);
        owner.read(seat, values(970, true), 0);
    }
    let heard = owner.load_after(100).joined;
    assert_eq!((heard.unsure.up_w, heard.unsure_delivered_w), (3000, 1030));
    assert_eq!(owner.load_after(20_000).joined.gone.demand_w, [2000 + 2200, 0]);
}

#[test]
fn a_revoked_device_may_push_until_its_ticket_ends_but_has_no_demand() {
    let mut owner = Owner::new(1, 0);
    owner.greet(&[word(0, 1, 2000)]);
    owner.read(0, values(2000, false), 0);
    owner.end(0);
    let quiet = owner.load_after(3000).joined.quiet;
    assert_eq!((quiet.seats, quiet.headroom.up_w, quiet.demand_w), (1, 3000, [0; 2]));
    assert_eq!(owner.load_after(7000), Load::default());
}

#[test]
fn a_device_beyond_the_rating_is_in_no_sum_but_its_own() {
    let mut owner = Owner::new(1, 0);
    owner.greet(&[Word { entry: Entry { life_ms: 0, ..word(0, 1, -400_000).entry }, ..Word::default() }]);
    assert_eq!(owner.load_after(100).joined, Joined { oversized_w: [0, 400_000], ..Joined::default() });
}

#[test]
fn a_device_beyond_the_rating_counts_once_by_its_reading_or_its_hello_whether_heard_or_long_silent() {
    // What it reads and claims, and what that leaves for the sum of oversized devices.
    for (power_w, baseline_w, oversized_w) in [
        (-103_000, None, 103_000),
        (-103_000, Some(-110_000), 110_000),
        (-120_000, Some(-110_000), 120_000),
        (-58_000, Some(-103_000), 45_000),
        (-103_000, Some(-90_000), 103_000),
    ] {
        let mut owner = Owner::new(1, 0);
        owner.greet(baseline_w.map(|watts| word(0, 1, watts)).as_slice());
        owner.now_ms += 100;
        owner.read(0, values(power_w, false), 0);
        for after_ms in [100, 20_000, 100] {
            let joined = owner.load_after(after_ms).joined;
            assert_eq!(joined.oversized_w, [0, oversized_w], "{power_w} {baseline_w:?} {after_ms}");
        }
        assert!(owner.headrooms.dormant.is_in_use());
    }
}

#[test]
fn a_load_is_whole_only_while_a_relay_that_lacks_nothing_has_been_read_to_its_end() {
    let mut owner = Owner::new(2, 0);
    let all = excerpt(&[word(0, 1, 2000), word(1, 1, 2000)]);
    let mut is_whole_after = |ms, answers: &[(u16, &Excerpt)], heard: &[SeatId]| {
        owner.now_ms += ms;
        answers.iter().for_each(|(relay, excerpt)| owner.answer(*relay, excerpt));
        heard.iter().for_each(|seat| owner.read(*seat, values(2000, false), 0));
        owner.load_after(0).joined.is_whole
    };
    let (partial, restarted) =
        (Excerpt { covers: None, ..all.clone() }, Excerpt { is_copied: false, ..excerpt(&[]) });
    assert!(!is_whole_after(100, &[(4, &partial), (7, &restarted)], &[0]));
    assert!(!is_whole_after(100, &[(4, &all)], &[0]), "seat 1 may be on its way");
    assert!(is_whole_after(100, &[], &[1]));
    assert!(is_whole_after(1800, &[], &[]));
    assert!(!is_whole_after(200, &[], &[0, 1]), "no relay answers");
    assert!(is_whole_after(100, &[(7, &restarted)], &[]), "the census has no more either");
    assert!(!is_whole_after(100, &[(4, &partial), (9, &all)], &[]));
}

#[test]
fn offline_devices_keep_their_demand_through_a_power_cut_of_all_servers() {
    let mut before = Owner::new(3, 0);
    for seat in [0, 2] {
        before.report(seat, 2000);
        before.read(seat, values(970, true), 1);
    }
    let window = before.time().window();
    // Only relays have heard seat 1.
    before
        .greet(&[Word { entry: Entry { lacks_acks: true, ..word(1, 1, 12_000).entry }, ..Word::default() }]);
    before.load_after(500);

    let mut after = Owner::new(3, 60_000);
    let logged = [0, 2].map(|seat| {
        (seat, Latest::from_log(&Row { window, seat, values: values(970, true), ..Row::default() }))
    });
    after.headrooms.inherit(before.saved().of(0, after.time()), 3);
    after.headrooms.inherit(logged.into_iter(), 3);
    // Seat 2 is back. Its baseline may have changed, whatever edition it names.
    after.read(2, values(500, true), 1);
    let Load { joined, unsure, quick, .. } = after.load_after(100);
    assert_eq!((joined.gone.demand_w, joined.unclaimed_w[0]), ([14_000, 0], 16_000));
    assert_eq!((unsure, quick), (1, Default::default()));

    after.headrooms.inherit([(2, before.headrooms.latest()[2].without_reading())].into_iter(), 3);
    assert_eq!(
        after.load_after(100).quick.delivered_w,
        1500,
        "a report that it is told replaces the saved one"
    );
}

#[test]
fn a_damaged_file_of_baselines_is_passed_over_and_a_failed_write_keeps_the_last() {
    let mut owner = Owner::new(3, 0);
    owner.report(0, 2000);
    let (disk, baselines) = (MemoryDisk::new(), owner.saved());
    baselines.write(&disk).unwrap();
    disk.set_full(true);
    assert!(Baselines::default().write(&disk).is_err());
    assert_eq!((disk.files().len(), Baselines::read(&disk).of(0, owner.time()).count()), (1, 3));
    for bit in 0..8 * disk.files()[0].1 {
        disk.flip_bit("baselines", bit);
        assert!(Baselines::read(&disk).is_empty());
        disk.flip_bit("baselines", bit);
    }
}

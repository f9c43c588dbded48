//! Two gateways seal a file each, and must get the same bytes, even if they differ in release or processor.

use std::sync::Arc;

use nordlicht_core::catalogue::FileId;
use nordlicht_core::disk::MemoryDisk;
use nordlicht_store::{Block, Check, Encoder, Row, Sealed, Span};
use nordlicht_wire::{Interval, Seat, State, Values, phase_ms};

const FEEDER: u16 = 9;
const SPAN: Span = Span(180_000_000);

/// Its own generator, since a library's may change.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u32) -> u32 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (((self.0 >> 32) * u64::from(bound)) >> 32) as u32
    }
}

/// One span's commits. Each seat has habits of its own, and the seed decides how many are unusual.
fn commits(seed: u64) -> Vec<Vec<Row>> {
    let (mut dice, mut rows) = (Dice(seed), Vec::new());
    let (seats, first_seat) = (1 + dice.below(600), [0, 0, 5_000, (1 << 24) - 600][dice.below(4) as usize]);
    let (windows, usual_in) = ([50, 50, 50, 17, 3][dice.below(5) as usize], [2, 10, 1000][seed as usize % 3]);
    let (all_at, widest) = (Interval::from_bits(dice.below(12).saturating_sub(8) as u8), 1 + dice.below(31));
    for seat in first_seat + 600 - seats..first_seat + 600 {
        let mut habit = || dice.below(usual_in) == 0;
        let [is_fast, has_gaps, is_late, is_coarse, is_stuck, is_restless, drifts, is_idle] =
            std::array::from_fn(|_| habit());
        let interval = if is_fast && seed.is_multiple_of(2) { Interval::Ms50 } else { all_at };
        let (noise, mut level, mut state) = (1 << dice.below(widest), dice.below(1 << widest), seat as u8);
        for window in 0..windows {
            for slot in 0..8 / interval.eighths() {
                let scheduled = interval.offset_ms(phase_ms(Seat { feeder: FEEDER, index: seat }), slot);
                let is_odd = is_late && dice.below(9) == 0;
                level = level.wrapping_add(if drifts { noise } else { 0 });
                state ^= if is_restless && dice.below(8) == 0 { dice.below(256) as u8 } else { 0 };
                let mhz = if is_stuck { 45_001 } else { 49_900 + window as u16 * 3 + dice.below(20) as u16 };
                let power_w = level.wrapping_sub(dice.below(noise)).cast_signed();
                let values = Values {
                    power_w: if is_idle && dice.below(12) > 0 { 0 } else { power_w },
                    frequency_mhz: if is_coarse { mhz / 10 * 10 } else { mhz },
                    state: State(state),
                    is_carried: is_odd,
                };
                let offset_ms = if is_odd { slot * interval.ms() } else { scheduled };
                let row =
                    Row { window: SPAN.windows().start.plus(window), seat, offset_ms, interval, values };
                rows.extend((!has_gaps || dice.below(5) > 0).then_some(row));
            }
        }
    }
    let commit = |row: &Row| (row.time_ms() + 90) / 400;
    rows.sort_by_key(Row::time_ms);
    rows.chunk_by(|a, b| commit(a) == commit(b)).map(<[Row]>::to_vec).collect()
}

/// It is this file's only test, since it changes what the whole process takes the processor for.
#[test]
fn blocks_and_sealed_files_have_the_bytes_that_release_0_6_gave_them() {
    const RELEASED: [u32; 2] = [2_039_551_711, 2_641_663_321];
    assert_eq!(checksums(), RELEASED);
    #[cfg(target_arch = "x86_64")]
    for (without, disable) in [
        ("AVX-512", archmage::X64V4xToken::dangerously_disable_token_process_wide as fn(_) -> _),
        ("AVX2", archmage::X64V3Token::dangerously_disable_token_process_wide),
    ] {
        // A build for one processor can't do without.
        assert!(disable(true).is_err() || checksums() == RELEASED, "without {without}");
    }
}

/// Of all blocks, and of all packed ones.
fn checksums() -> [u32; 2] {
    let (mut encoder, mut of_blocks, mut of_files) = (Encoder::default(), 0, 0);
    for seed in 0..120 {
        let (sealed, id) = (Sealed::new(Arc::new(MemoryDisk::new())), FileId::new(SPAN.windows(), 1, 0));
        let (commits, mut writer) = (commits(seed), sealed.create(id, &[FEEDER]).unwrap());
        let blocks = Vec::from_iter(commits.iter().map(|rows| encoder.encode(FEEDER, rows)));
        of_blocks = blocks.iter().fold(of_blocks, |sum, block| crc32c::crc32c_append(sum, block.bytes()));
        assert_eq!(writer.push(blocks).unwrap(), []);
        assert_eq!(writer.finish().unwrap(), Some(sealed.verify(id, Check::Readings).unwrap()));
        let packed =
            sealed.scan_files(&[id], &[FEEDER], id.windows(), 0, usize::MAX).unwrap().blocks.remove(0);
        of_files = crc32c::crc32c_append(of_files, &packed);
        let (mut written, mut read) = (commits.concat(), Vec::new());
        Block::rows_of(packed, |_| true, &mut read).unwrap();
        [&mut written, &mut read].into_iter().for_each(|rows| rows.sort_unstable());
        assert!(written == read, "seed {seed}");
    }
    [of_blocks, of_files]
}

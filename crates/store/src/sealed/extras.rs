//! Telling what a log has beyond a lost file, of which only the seal is left.

use std::io;
use std::ops::Range;

use nordlicht_core::catalogue::Seal;
use nordlicht_wire::FeederId;

use crate::{Block, Reader, Span};

/// Any of so many last blocks may be the extra ones.
const LOOSE_BLOCKS: usize = 16;
/// Or all from one of so many on. That is several seconds of a large pair's commits.
const LAST_BLOCKS: usize = 4096;

/// The blocks without which these `spans` of the feeders add up to the `lost` file, or none if it finds no such blocks.
/// It tries the last ones, since a log that ends has its unconfirmed commits there.
pub(super) fn find(
    log: &Reader,
    feeders: &[FeederId],
    spans: Range<Span>,
    lost: Seal,
) -> io::Result<Vec<Block>> {
    let all = log.summarize(feeders, spans.clone())?;
    let readings = all.iter().map(|it| it.readings).sum::<u64>().saturating_sub(lost.readings);
    if readings == 0 {
        return Ok(Vec::new());
    }
    let fingerprint =
        all.iter().fold(lost.fingerprint.wrapping_neg(), |sum, it| sum.wrapping_add(it.fingerprint));
    let windows = spans.start.windows().start..spans.end.windows().start;
    let mut blocks =
        log.scan(feeders, windows, log.cursor_of_last(LAST_BLOCKS, feeders, spans)?, usize::MAX)?.blocks;
    blocks.reverse();

    let sums = Vec::from_iter(blocks.iter().map(|it| (u64::from(it.readings()), it.fingerprint())));
    let add = |sum: (u64, u64), more: &(u64, u64)| (sum.0 + more.0, sum.1.wrapping_add(more.1));
    let mut sum = (0, 0);
    for (place, more) in sums.iter().enumerate() {
        sum = add(sum, more);
        if sum == (readings, fingerprint) {
            blocks.truncate(place + 1);
            return Ok(blocks);
        }
    }
    let places = |set: u32| (0..LOOSE_BLOCKS).filter(move |place| set >> place & 1 == 1);
    let mut sets = 0..1 << blocks.len().min(LOOSE_BLOCKS);
    let found =
        sets.find(|set| places(*set).map(|it| &sums[it]).fold((0, 0), add) == (readings, fingerprint));
    Ok(found.into_iter().flat_map(places).map(|place| blocks[place].clone()).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_wire::Window;

    use super::*;
    use crate::{Encoder, Row, Store};

    /// The log and the lost file each have one reading for each of their windows.
    fn extra_windows(of_log: impl Iterator<Item = u64>, of_file: Vec<u64>) -> Vec<u64> {
        let block = |at| Encoder::default().encode(0, &[Row { window: Window(at), ..Row::default() }]);
        let mut log = Store::open(Arc::new(MemoryDisk::new())).unwrap();
        of_log.for_each(|at| log.append(block(at)));
        log.commit().unwrap();
        let fingerprint = of_file.iter().fold(0u64, |sum, at| sum.wrapping_add(block(*at).fingerprint()));
        let lost = Seal { readings: of_file.len() as u64, fingerprint, bytes: 0 };
        let found = find(&log.reader(), &[0], Span(0)..Span(2), lost).unwrap();
        Vec::from_iter(found.iter().rev().map(|it| it.windows().start.0))
    }

    #[test]
    #[ignore = "known issue"]
    fn known_several_returned_logs_stay_marked() {
        let of_file = Vec::from_iter((0..30).chain(31..60));
        let extras = [0..31, 31..61].map(|of_log| extra_windows(of_log, of_file.clone())).concat();
        assert!(extras.iter().all(|it| !of_file.contains(it)), "readings of the lost file are left out");
        assert_eq!(extras, [30, 60], "known issue: the supplements don't add up to the lost file");
    }

    #[test]
    fn blocks_are_extra_only_if_the_rest_is_the_lost_file() {
        let extras = |of_file| extra_windows(0..60, of_file);
        assert_eq!(extras((0..30).collect()), Vec::from_iter(30..60));
        assert_eq!(extras((0..57).chain([58]).collect()), [57, 59]);
        assert!(extras((0..60).collect()).is_empty() && extras((0..57).chain([70]).collect()).is_empty());
    }
}

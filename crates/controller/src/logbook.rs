//! The commands that this controller has signed lately. Aggregators read them back, so one that was away, cut off
//! or without power lacks none, and knows that it lacks none. A day of them is also kept on disk, for aggregators that
//! have lost theirs.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::catalogue::SPAN_WINDOWS;
use nordlicht_core::disk::{Disk, SpanFiles};
use nordlicht_core::message::control::{AROUND_WINDOWS, ControlMessage, Issued};
use nordlicht_core::{ClusterMap, Message, NodeId, Outbox, Role};
use nordlicht_wire::{HORIZON_WINDOWS, RegionId, Window};

/// Beyond it the oldest windows go early, and an aggregator that needed them reports a gap.
const MAX_BYTES: usize = 16 << 20;
/// An answer ends with the window that takes it past this, so that it holds up no command.
const ANSWER_BYTES: usize = 128 << 10;

/// Of a stored [`Issued`].
const VERSION: u8 = 1;

/// Work for [`LogbookFiles`].
pub enum LogbookJob {
    Save(Box<Issued>),
    /// No more commands of earlier windows are to come.
    Close(Window),
    /// Answers an aggregator with what the disk has, and with what memory has.
    Repeat {
        to: NodeId,
        region: RegionId,
        windows: Range<Window>,
        issued: Vec<Issued>,
    },
}

pub struct LogbookFiles(SpanFiles);

fn around(windows: &Range<Window>) -> Range<Window> {
    windows.start.minus(AROUND_WINDOWS)..windows.end.plus(AROUND_WINDOWS)
}

impl LogbookFiles {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self(SpanFiles::new(disk, "commands", None, None))
    }

    /// It waits for the disk. Returns the answer, if there is one.
    pub fn perform(&mut self, job: LogbookJob) -> Option<(NodeId, Message)> {
        match job {
            LogbookJob::Save(issued) => {
                let body = postcard::to_stdvec(&issued).expect("plain data always encodes");
                self.0.save(issued.time.window(), issued.region, VERSION, &body);
            }
            LogbookJob::Close(window) => self.0.close_before(window),
            LogbookJob::Repeat { to, region, windows, mut issued } => {
                let around = around(&windows);
                for window in [around.start, windows.start, around.end] {
                    let records = self.0.read(window, region)?.into_iter().filter(|it| it.version == VERSION);
                    let saved = records.filter_map(|it| postcard::from_bytes::<Issued>(&it.body).ok());
                    issued.extend(saved.filter(|it| around.contains(&it.time.window())));
                }
                issued.sort_by_key(|it| (it.time, it.fence));
                issued.dedup();
                return Some((to, Message::Control(ControlMessage::Repeated { region, windows, issued })));
            }
        }
        None
    }
}

#[derive(Default)]
pub struct Logbook {
    /// In the order of time.
    issued: VecDeque<Issued>,
    bytes: usize,
    /// It has every command from this window on. An earlier life may have signed in the window of the start.
    whole_from: Option<Window>,
    /// Commands that went early, for want of room.
    pub dropped: u64,
    /// `None` until a driver with a disk has asked for them.
    jobs: Option<Vec<LogbookJob>>,
    /// The span of the last [`LogbookJob::Close`].
    closed: u64,
}

fn bytes_of(issued: &Issued) -> usize {
    size_of::<Issued>()
        + size_of_val(&issued.limits[..])
        + size_of_val(&issued.standing.capped[..])
        + size_of_val(&issued.standing.products[..])
}

impl Logbook {
    /// Notes a command, and tells its region's aggregators.
    pub fn enter(&mut self, issued: Issued, map: &ClusterMap, out: &mut Outbox) {
        for aggregator in map.owners(issued.region).receivers() {
            out.send(
                Role::Aggregator.node(aggregator),
                Message::Control(ControlMessage::Issued(issued.clone())),
            );
        }
        self.jobs.iter_mut().for_each(|jobs| jobs.push(LogbookJob::Save(Box::new(issued.clone()))));
        self.keep(issued);
    }

    /// Call it with each tick, from the first that knows the time.
    pub fn advance(&mut self, now: Window) {
        if let Some(jobs) = &mut self.jobs
            && std::mem::replace(&mut self.closed, now.0 / SPAN_WINDOWS) != self.closed
        {
            jobs.push(LogbookJob::Close(now));
        }
        let from = self.whole_from.get_or_insert(now.plus(1));
        while let Some(oldest) = self.issued.front() {
            let is_due = oldest.time.window().plus(HORIZON_WINDOWS) < now;
            if !is_due && self.bytes <= MAX_BYTES {
                break;
            }
            *from = oldest.time.window().plus(1).max(*from);
            self.bytes -= bytes_of(oldest);
            self.dropped += u64::from(!is_due);
            self.issued.pop_front();
        }
    }

    /// The answer to [`ControlMessage::Recall`].
    pub fn recall(&self, region: RegionId, from: Window, now: Window) -> Option<ControlMessage> {
        let first = self.issued.partition_point(|issued| issued.time.window() < from);
        let (mut issued, mut end, mut bytes) = (Vec::new(), now, 0);
        for one in self.issued.range(first..).filter(|one| one.region == region) {
            if one.time.window() >= end {
                break;
            }
            bytes += bytes_of(one);
            if bytes >= ANSWER_BYTES {
                end = one.time.window().plus(1);
            }
            issued.push(one.clone());
        }
        Some(ControlMessage::Recalled { region, windows: from.max(self.whole_from?).min(end)..end, issued })
    }

    /// Answers [`ControlMessage::Repeat`], or has the disk's thread do so.
    pub fn repeat(&mut self, to: NodeId, region: RegionId, windows: Range<Window>, out: &mut Outbox) {
        let [first, end] = [around(&windows).start, around(&windows).end]
            .map(|from| self.issued.partition_point(|issued| issued.time.window() < from));
        let held = self.issued.range(first..end.max(first));
        let issued = held.filter(|it| it.region == region).cloned().collect();
        match &mut self.jobs {
            Some(jobs) => jobs.push(LogbookJob::Repeat { to, region, windows, issued }),
            None => out.send(to, Message::Control(ControlMessage::Repeated { region, windows, issued })),
        }
    }

    pub fn take_jobs(&mut self) -> Vec<LogbookJob> {
        std::mem::take(self.jobs.get_or_insert_default())
    }

    fn keep(&mut self, issued: Issued) {
        self.bytes += bytes_of(&issued);
        self.issued.push_back(issued);
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::ClusterTime;
    use nordlicht_core::message::control::Basis;
    use nordlicht_wire::Epoch;
    use nordlicht_wire::{Fence, Limit};

    use super::*;

    /// Whoever changes [`Issued`] must give the records a new version, and go on reading this one.
    #[test]
    fn a_record_of_version_1_is_read() {
        let (head, limits) = ([1, 2, 3, 4, 5, 6, 7, 16, 18, 20, 22, 15], [1, 2, 1, 2]);
        let body = [
            &head[..],
            &limits,
            &[3, 1],
            &[2, 4, 6, 8, 10, 12, 14, 16],
            &[1, 9, 40, 2, 4, 6],
            &[2, 4, 6, 8],
            &[1, 3, 10, 8, 1],
        ]
        .concat();
        let (issued, rest): (Issued, _) = postcard::take_from_bytes(&body).unwrap();
        assert_eq!(
            (issued.fence.seq, issued.dispatch, issued.basis, rest),
            (5, (9, 10), Basis::EmergencyStop, &[][..])
        );
        assert_eq!((issued.standing.reserve[3].down_w, issued.standing.shortfall_w), (8, 20));
        assert_eq!((issued.standing.products[0].asked_w, issued.standing.recharge_w), (4, -1));
        assert_eq!(issued.standing.abstaining.down_w, 3);
    }

    #[test]
    fn it_vouches_only_for_windows_of_which_it_has_every_command() {
        for (limits, kept_from) in [(0, 1000..=1000), (128, 1001..=3000)] {
            let mut logbook = Logbook::default();
            for seq in 0..40_000 {
                let time = ClusterTime(seq * 20_000);
                logbook.advance(time.window());
                logbook.keep(Issued {
                    region: 0,
                    first_feeder: 0,
                    last_feeder: 0,
                    fence: Fence { epoch: Epoch(1), seq },
                    time,
                    frequency_mhz: 50_000,
                    activation: 0,
                    dispatch: (0, 0),
                    boost: 0,
                    classes: 1,
                    limits: vec![Limit { feeder: 0, low: 0, high: 0 }; limits],
                    basis: Basis::Droop,
                    changed: false,
                    standing: Default::default(),
                });
            }
            let (now, mut from, mut starts) = (Window(4000), Window(0), Vec::new());
            logbook.advance(now);
            while from < now {
                let Some(ControlMessage::Recalled { windows, issued, .. }) = logbook.recall(0, from, now)
                else {
                    panic!()
                };
                let inside = issued.iter().filter(|one| windows.contains(&one.time.window()));
                assert!(inside.map(|one| one.fence.seq).eq(windows.start.0 * 10..windows.end.0 * 10));
                starts.push(windows.start.0);
                from = windows.end;
            }
            assert!(starts.len() > 1 && kept_from.contains(&starts[0]), "{starts:?}");
        }
    }
}

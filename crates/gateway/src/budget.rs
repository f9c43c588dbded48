//! The processor time that all of a gateway's side work shares: queries, counts, repairs, recalls and sealing.
//!
//! Side work runs freely while the main thread gets the core that it needs. Otherwise all side threads together get a
//! fixed share of what the main thread gets, in equal parts. So each kind still ends, however slow or shared the core is.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

/// A main thread that is short of a core runs so many times as long as all side work.
const MAIN_FOR_EACH_SIDE: u32 = 8;

#[derive(Default)]
pub struct Budget {
    is_tight: AtomicBool,
    /// The processor time that the main thread has had.
    main_ns: AtomicU64,
    /// The side threads that have work.
    claims: AtomicU32,
}

impl Budget {
    /// Call it after each turn of the main thread, with the processor time that the thread has had since its start.
    pub fn follow(&self, main_time: Duration, is_short_of_cores: bool) {
        self.main_ns.store(main_time.as_nanos() as u64, Relaxed);
        self.is_tight.store(is_short_of_cores, Relaxed);
    }

    fn main_time(&self) -> Duration {
        Duration::from_nanos(self.main_ns.load(Relaxed))
    }
}

/// One side thread's part of the [`Budget`].
pub struct Share {
    budget: Arc<Budget>,
    has_work: bool,
    /// Its last piece of work is paid for once the main thread has had so much processor time.
    paid_at: Duration,
}

impl Share {
    pub fn of(budget: &Arc<Budget>) -> Self {
        Self { budget: budget.clone(), has_work: false, paid_at: Duration::ZERO }
    }

    /// Takes whether the thread has work. True if the thread may do a piece of that now.
    pub fn claim(&mut self, has_work: bool) -> bool {
        match (std::mem::replace(&mut self.has_work, has_work), has_work) {
            (false, true) => _ = self.budget.claims.fetch_add(1, Relaxed),
            (true, false) => _ = self.budget.claims.fetch_sub(1, Relaxed),
            _ => {}
        }
        if !self.budget.is_tight.load(Relaxed) {
            self.paid_at = Duration::ZERO;
        }
        has_work && self.budget.main_time() >= self.paid_at
    }

    /// The thread has used so much processor time.
    pub fn book(&mut self, time: Duration) {
        let claims = self.budget.claims.load(Relaxed).max(1);
        self.paid_at = self.paid_at.max(self.budget.main_time()) + time * MAIN_FOR_EACH_SIDE * claims;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds that threads get whose pieces take so long, while the main thread has 8 s.
    fn spent<const N: usize>(pieces_ms: [u64; N], is_tight: bool) -> [u64; N] {
        let budget = Arc::default();
        let mut threads = pieces_ms.map(|piece_ms| (Share::of(&budget), piece_ms, 0));
        threads.iter_mut().for_each(|(share, ..)| _ = share.claim(true));
        for main_ms in 0..8000 {
            budget.follow(Duration::from_millis(main_ms), is_tight);
            for (share, piece_ms, spent_ms) in &mut threads {
                if share.claim(true) {
                    share.book(Duration::from_millis(*piece_ms));
                    *spent_ms += *piece_ms;
                }
            }
        }
        threads.map(|(.., spent_ms)| spent_ms)
    }

    #[test]
    fn beside_a_main_thread_that_lacks_its_core_all_side_work_gets_an_eighth_in_equal_parts() {
        assert_eq!(spent([1], true), [1000]);
        assert_eq!(spent([1, 2, 10, 50], true), [250; 4]);
        assert_eq!(spent([1, 2], false), [8000, 16_000]);
    }

    #[test]
    fn a_thread_without_work_leaves_its_part_to_the_others_and_a_debt_ends_with_the_shortage() {
        let budget = Arc::<Budget>::default();
        let [mut idle, mut busy] = [(); 2].map(|()| Share::of(&budget));
        budget.follow(Duration::ZERO, true);
        assert!(idle.claim(true) && !idle.claim(false) && busy.claim(true));
        busy.book(Duration::from_secs(1));
        let claims = [(7, true), (8, true), (1, true), (1, false), (1, true)].map(|(main_s, is_tight)| {
            budget.follow(Duration::from_secs(main_s), is_tight);
            busy.claim(true)
        });
        assert_eq!(claims, [false, true, false, true, true]);
    }
}

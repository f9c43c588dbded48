//! The threads for slow work. Each kind has its own, so that none waits behind another kind. All but that of the
//! status have a low priority.

use std::sync::{Arc, LazyLock, RwLock, mpsc};
use std::time::Duration;

use anyhow::Context;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::Failure;

#[derive(Clone, Copy)]
pub enum Lane {
    Status,
    /// The current window of many feeders, which the checks of orders need too.
    Present,
    /// Live events and the placement.
    Listings,
    /// Whatever is asked by time range.
    Queries,
    Archive,
    Enrolment,
}

const WIDTHS: [usize; 6] = [1, 2, 2, 4, 4, 1];
static FREE: LazyLock<[Semaphore; 6]> = LazyLock::new(|| WIDTHS.map(Semaphore::new));

/// On a busy machine, a thread of low priority can wait for seconds. That is when the status is needed.
static PROMPT: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder
        .thread_name("http-status")
        .max_blocking_threads(1)
        .thread_keep_alive(FOR_GOOD)
        .build()
        .expect("it needs no driver")
});

/// How long an idle thread is kept.
pub const FOR_GOOD: Duration = Duration::from_secs(u32::MAX as u64);
const START_PATIENCE: Duration = Duration::from_secs(60);
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(20);

/// The windows and commands of all pages in the making. Each takes up to 1.5 kB before its page is encoded.
const ROWS_IN_THE_MAKING: usize = 250_000;
/// Smaller pages reserve nothing, and so wait for no large one.
const FEW_ROWS: usize = 1_000;

impl Lane {
    pub fn threads() -> usize {
        WIDTHS.iter().sum()
    }

    /// Starts every thread of the `pool` and of the status. Later, a limit on threads may be used up, and Tokio
    /// panics if it can start none.
    pub fn start_threads(pool: &Runtime) -> anyhow::Result<()> {
        let (gate, (post, started)) = (Arc::new(RwLock::new(())), mpsc::channel());
        let _closed = gate.write();
        for pool in std::iter::repeat_n(pool, Self::threads()).chain([&*PROMPT]) {
            let (gate, post) = (gate.clone(), post.clone());
            pool.spawn_blocking(move || drop((post.send(()), gate.read())));
        }
        let all = (0..=Self::threads()).try_for_each(|_| started.recv_timeout(START_PATIENCE));
        all.context("cannot start a thread; raise the limit on processes")
    }

    pub async fn run<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> T {
        // Work waits here, where it ends with its client, and not in the pool's own queue.
        let thread = FREE[self as usize].acquire().await;
        let work = move || (work(), drop(thread)).0;
        let pool = if let Self::Status = self { PROMPT.handle().clone() } else { Handle::current() };
        pool.spawn_blocking(work).await.unwrap_or_else(|panic| std::panic::resume_unwind(panic.into_panic()))
    }
}

/// A store that has stalled keeps the threads of its lane, and no client.
pub async fn in_archive<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let late = || Failure::unavailable(format!("the archive did not answer within {ARCHIVE_PATIENCE:?}"));
    timeout(ARCHIVE_PATIENCE, Lane::Archive.run(work)).await.map_err(|_| late())?
}

/// Waits for the memory of a page, which is to be kept until that is encoded.
pub async fn reserve(rows: usize) -> Option<SemaphorePermit<'static>> {
    static ROWS: Semaphore = Semaphore::const_new(ROWS_IN_THE_MAKING);
    if rows <= FEW_ROWS { None } else { ROWS.acquire_many(rows.min(ROWS_IN_THE_MAKING) as u32).await.ok() }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn stalled_queries_and_a_stalled_store_hold_up_no_other_lane() {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(Lane::threads())
            .build()
            .unwrap();
        let stall =
            Arc::new(Barrier::new(WIDTHS[Lane::Queries as usize] + WIDTHS[Lane::Archive as usize] + 1));
        runtime.block_on(async {
            for lane in [Lane::Queries, Lane::Archive] {
                for _ in 0..WIDTHS[lane as usize] {
                    // Other tests use the lanes too, so a thread may have to be waited for.
                    let (stall, (started, start)) = (stall.clone(), tokio::sync::oneshot::channel());
                    tokio::spawn(lane.run(move || (started.send(()), stall.wait())));
                    start.await.unwrap();
                }
                assert_eq!(FREE[lane as usize].available_permits(), 0);
            }
            for lane in [Lane::Status, Lane::Present, Lane::Listings, Lane::Enrolment] {
                assert!(lane.run(|| true).await);
            }
        });
        stall.wait();
    }

    #[test]
    fn the_status_is_made_on_no_thread_of_the_queries() {
        let runtime = Builder::new_current_thread().thread_name("http-query").build().unwrap();
        let name = |lane: Lane| runtime.block_on(lane.run(std::thread::current)).name().map(str::to_owned);
        assert_ne!(name(Lane::Status), name(Lane::Queries));
    }

    #[test]
    fn a_third_full_page_waits_and_a_small_one_does_not() {
        let pages = [100_000; 3].map(|rows| reserve(rows).now_or_never());
        assert_eq!(pages.each_ref().map(Option::is_some), [true, true, false]);
        assert!(reserve(FEW_ROWS).now_or_never().is_some());
    }
}

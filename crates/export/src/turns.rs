//! Working on several parts at once, and taking their results in order.

use std::sync::mpsc::sync_channel;

use anyhow::Result;

/// More would only load the cluster: each has one request open at a time.
pub const MAX_THREADS: usize = 8;

/// Each thread is at most two parts ahead of `take`, whose first error ends the work.
pub fn in_turns<P, T: Send>(
    parts: impl Iterator<Item = P> + Clone + Send,
    work: impl Fn(&P) -> T + Sync,
    mut take: impl FnMut(P, T) -> Result<()>,
) -> Result<()> {
    let (threads, work) = (std::thread::available_parallelism()?.get().min(MAX_THREADS), &work);
    std::thread::scope(|scope| {
        let results = Vec::from_iter((0..threads).map(|thread| {
            let ((results, taken), own) = (sync_channel(1), parts.clone().skip(thread).step_by(threads));
            scope.spawn(move || own.map(|part| work(&part)).try_for_each(|done| results.send(done)).ok());
            taken
        }));
        let mut turns = parts.zip(results.iter().cycle());
        turns.try_for_each(|(part, results)| take(part, results.recv().expect("no worker panics")))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_come_in_order_and_an_error_ends_endless_work() {
        let mut taken = Vec::new();
        let take = |part, double| {
            taken.push(double);
            anyhow::ensure!(part < 99);
            Ok(())
        };
        assert!(in_turns(0u64.., |part| 2 * part, take).is_err());
        assert_eq!(taken, Vec::from_iter((0..200).step_by(2)));
    }
}

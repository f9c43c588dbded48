//! How idle the cores are that this process may use.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

/// The kernel gives the times in these steps, so a look at shorter intervals than the second would say little.
const STEP: Duration = Duration::from_millis(10);
const LOOK_EVERY: Duration = Duration::from_millis(190);

/// Call [`Self::idle`] several times a second.
#[derive(Default)]
pub struct Cores {
    /// The last three looks, each with the cores' idle time since the machine's start.
    looks: VecDeque<(Instant, Option<Duration>)>,
}

impl Cores {
    /// How many of them nobody has used lately, on average. `None` if the system doesn't say.
    pub fn idle(&mut self) -> Option<f64> {
        if self.looks.back().is_none_or(|(at, _)| at.elapsed() >= LOOK_EVERY) {
            self.looks.drain(..self.looks.len().saturating_sub(2));
            self.looks.push_back((Instant::now(), look()));
        }
        let ((from, before), (until, after)) = (*self.looks.front()?, *self.looks.back()?);
        let idle = after?.checked_sub(before?)?;
        (from < until).then(|| idle.div_duration_f64(until - from))
    }
}

fn look() -> Option<Duration> {
    let table = BufReader::new(std::fs::File::open("/proc/stat").ok()?);
    idle_time(table, &sched_getaffinity(Pid::from_raw(0)).ok()?)
}

/// A core whose last thread waits for a disk is idle too.
fn idle_time(table: impl BufRead, allowed: &CpuSet) -> Option<Duration> {
    let of_core = |line: String| {
        let mut fields = line.strip_prefix("cpu")?.split(' ').map(|field| field.parse::<u64>().ok());
        let (core, idle, awaiting_disk) = (fields.next()??, fields.nth(3)??, fields.next()??);
        allowed.is_set(core as usize).ok()?.then_some(idle + awaiting_disk)
    };
    let lines = table.lines().map_while(Result::ok).take_while(|line| line.starts_with("cpu"));
    lines.filter_map(of_core).reduce(|a, b| a + b).map(|steps| STEP.mul_f64(steps as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_count_that_the_process_may_use() {
        let table =
            "cpu  9 9 9 900 90 0\ncpu0 1 1 1 100 10 0\ncpu1 1 1 1 200 20 0\ncpu2 1 1 1 600 60 0\nintr 5\n";
        let mut allowed = CpuSet::new();
        assert_eq!(idle_time(table.as_bytes(), &allowed), None);
        [0, 2].into_iter().for_each(|core| allowed.set(core).unwrap());
        assert_eq!(idle_time(table.as_bytes(), &allowed), Some(770 * STEP));
    }
}

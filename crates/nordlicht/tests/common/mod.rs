//! What every test of real processes needs.

use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// Polls until `check` has a value.
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(90);
    loop {
        if let Some(value) = check() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

static RUNNING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// Leave to run a cluster. There is one for every four cores, and at least one.
#[allow(dead_code)]
pub struct Permit(());

#[allow(dead_code)]
pub fn permit() -> Permit {
    let most = (std::thread::available_parallelism().unwrap().get() / 4).max(1);
    *RUNNING.1.wait_while(RUNNING.0.lock().unwrap(), |running| *running >= most).unwrap() += 1;
    Permit(())
}

impl Drop for Permit {
    fn drop(&mut self) {
        *RUNNING.0.lock().unwrap() -= 1;
        RUNNING.1.notify_one();
    }
}

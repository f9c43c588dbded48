//! A hint for threads on the path of a command. It doesn't change their share of a core, and needs no privilege.

#![allow(unsafe_code)]

use nix::libc;

/// Enough for a round of votes or a few batches of copies. The kernel's own is about 3 ms.
const SLICE_NS: u64 = 300_000;

/// The kernel's `sched_attr`.
#[derive(Default)]
#[repr(C)]
struct Attributes {
    size: u32,
    policy: u32,
    flags: u64,
    nice: i32,
    priority: u32,
    slice_ns: u64,
    deadline_and_period: [u64; 2],
}

impl Attributes {
    fn of_this_thread() -> Option<Self> {
        let mut attributes = Self::default();
        // SAFETY: the kernel writes at most the size that it is given, and any bytes are valid for these numbers.
        let outcome =
            unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of::<Self>(), 0) };
        (outcome == 0).then_some(attributes)
    }
}

/// Has the calling thread run in short slices. When it wakes on a busy core, it then need not wait for the end of another
/// thread's slice. Linux heeds that from 6.12 on, and threads that the caller starts later inherit it.
pub fn take_short_slices() {
    if let Some(attributes) = Attributes::of_this_thread().filter(|it| it.policy == libc::SCHED_OTHER as u32)
    {
        let attributes = Attributes { slice_ns: SLICE_NS, ..attributes };
        // SAFETY: the kernel only reads it, as far as the size that it has written there.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_changes_the_slice_where_the_kernel_has_one_and_keeps_the_niceness() {
        let before = Attributes::of_this_thread().unwrap();
        take_short_slices();
        let after = Attributes::of_this_thread().unwrap();
        assert_eq!(
            (after.slice_ns, after.nice),
            (if before.slice_ns > 0 { SLICE_NS } else { 0 }, before.nice)
        );
    }
}

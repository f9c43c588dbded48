//! Hints for tables that are larger than the processor's caches. Neither changes what a program computes.

#![allow(unsafe_code)]

use nix::libc;

const CACHE_LINE: usize = 64;
/// The libc crate has it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;
const HUGE_PAGE: usize = 2 << 20;

/// Starts loading the cache line in which `value` begins.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    prefetch_line(std::ptr::from_ref(value).cast());
}

/// Starts loading the place of `table[index]`, which may lie beyond the table's end.
#[inline(always)]
pub fn prefetch_at<T>(table: &[T], index: usize) {
    prefetch_line(table.as_ptr().wrapping_add(index).cast());
}

/// Starts loading every cache line that `value` touches.
#[inline(always)]
pub fn prefetch_all<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..start.addr() % CACHE_LINE + size_of_val(value)).step_by(CACHE_LINE) {
        prefetch_line(start.wrapping_add(offset));
    }
}

/// Starts loading some of the bytes of a large value, counted from its start.
#[inline(always)]
pub fn prefetch_bytes<T>(value: &T, bytes: std::ops::Range<usize>) {
    for line in bytes.start / CACHE_LINE..bytes.end.div_ceil(CACHE_LINE) {
        prefetch_line(std::ptr::from_ref(value).cast::<i8>().wrapping_add(line * CACHE_LINE));
    }
}

/// Loads every cache line that `value` touches. A processor may drop a hint, but not a load.
///
/// Call it in a short loop that does nothing else, so that many lines are on their way at once. Each then takes about 6 ns,
/// where one that is missed in the middle of other work takes 200. See `journal/loads-before-work.md`.
#[inline(always)]
pub fn preload<T: ?Sized>(value: &T) {
    let (start, len) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value));
    let next_line = CACHE_LINE - start.addr() % CACHE_LINE;
    // A value that is no larger than its alignment lies in one line.
    let end = if len <= align_of_val(value).min(CACHE_LINE) { 0 } else { len };
    let load = |offset| {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the byte lies within the value, and is not used.
        unsafe {
            std::arch::asm!(
                "movzx {:e}, byte ptr [{}]",
                lateout(reg) _,
                in(reg) start.add(offset),
                options(nostack, readonly, preserves_flags)
            );
        }
        #[cfg(not(target_arch = "x86_64"))]
        prefetch_line(start.wrapping_add(offset));
    };
    if len > 0 {
        load(0);
    }
    (next_line..end).step_by(CACHE_LINE).for_each(load);
}

/// It asks for the second level of the cache. An EPYC ignores hints for the first while about 16 lines are on their way
/// there. See `journal/dropped-prefetches.md`.
#[inline(always)]
fn prefetch_line(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address, std::arch::x86_64::_MM_HINT_T1);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: every arm64 processor has the instruction, and it never faults.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

/// Asks for huge pages under a table, best before it is written, as with a new vector's
/// `spare_capacity_mut()`. Pages already written are copied, or before Linux 6.1 converted later if at all.
pub fn advise_huge_pages<T>(table: &[T]) {
    let start = table.as_ptr().cast::<libc::c_void>();
    let skipped = start.addr().next_multiple_of(HUGE_PAGE) - start.addr();
    let len = size_of_val(table).saturating_sub(skipped) / HUGE_PAGE * HUGE_PAGE;
    for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE].into_iter().filter(|_| len > 0) {
        // SAFETY: the range lies within the table, and this advice keeps its contents.
        unsafe { libc::madvise(start.byte_add(skipped).cast_mut(), len, advice) };
    }
}

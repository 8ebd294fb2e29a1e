//! Asks for memory before it is needed.

/// A parked poll and its user have left the processor's caches by the time that they are wanted.
/// Their lines then come all at once, and not each after the one before.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    const LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of_val(value) + start.addr() % LINE_BYTES).step_by(LINE_BYTES) {
        let _line = start.wrapping_add(offset);
        // SAFETY: every x86-64 has SSE, and a prefetch cannot fault.
        #[cfg(target_arch = "x86_64")]
        #[allow(unsafe_code, unused_unsafe, reason = "an intrinsic")]
        unsafe {
            std::arch::x86_64::_mm_prefetch(_line, std::arch::x86_64::_MM_HINT_T0);
        }
    }
}

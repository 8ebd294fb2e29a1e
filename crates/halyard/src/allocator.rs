//! Hands out the block of memory that was freed last.
//!
//! `mimalloc` goes through all of a page's free blocks before it uses one again. So a request's short-lived
//! strings and buffers would each land in memory that has left the processor's caches. Here each thread keeps
//! a few freed blocks of each size, and takes from those first.

#![expect(unsafe_code, reason = "an allocator")]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr::{copy_nonoverlapping, null_mut},
};

use mimalloc::MiMalloc;

/// Every kept block is aligned to this, and a multiple of it long.
const GRAIN: usize = 16;
const LARGEST_KEPT: usize = 16 << 10;
const CLASSES: usize = class_of(LARGEST_KEPT) + 1;
const KEPT_OF_EACH: usize = 32;

pub struct Allocator;

/// Free blocks of one class. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    height: Cell<usize>,
}

struct Stacks([Stack; CLASSES]);

thread_local! {
    static STACKS: Stacks = const {
        Stacks([const { Stack { top: Cell::new(null_mut()), height: Cell::new(0) } }; CLASSES])
    };
}

/// Up to eight grains each size is a class, and then there are four to a doubling, as in `mimalloc`.
const fn class_of(size: usize) -> usize {
    let last_grain = (size - 1) / GRAIN;
    let shift = (last_grain | 4).ilog2() as usize - 2;
    4 * shift + (last_grain >> shift)
}

fn layout_of(class: usize) -> Layout {
    let shift = (class / 4).saturating_sub(1);
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(GRAIN * ((class - 4 * shift + 1) << shift), GRAIN) }
}

fn kept_class(layout: Layout) -> Option<usize> {
    (layout.size() <= LARGEST_KEPT && layout.align() <= GRAIN).then(|| class_of(layout.size()))
}

impl Stack {
    fn pop(&self) -> Option<*mut u8> {
        self.height.set(self.height.get().checked_sub(1)?);
        // SAFETY: the block is ours, and `push` has written the address.
        Some(self.top.replace(unsafe { self.top.get().cast::<*mut u8>().read() }))
    }

    /// # Safety
    ///
    /// The block must be of this class, and nobody may use it any more.
    unsafe fn push(&self, block: *mut u8) -> bool {
        let has_room = self.height.get() < KEPT_OF_EACH;
        if has_room {
            // SAFETY: every class has room for an address, and is aligned for one.
            unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
            self.height.set(self.height.get() + 1);
        }
        has_room
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for (class, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop() {
                // SAFETY: it was allocated with this layout.
                unsafe { MiMalloc.dealloc(block, layout_of(class)) };
            }
        }
    }
}

// SAFETY: a layout always has the same class, whose blocks are large and aligned enough for it. A thread that
// is ending has no stacks, and goes straight to `mimalloc`.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = kept_class(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        if !halyard_cluster::lab::on(0) {
            return unsafe { MiMalloc.alloc(Layout::from_size_align_unchecked(layout_of(class).size(), layout.align())) };
        }
        let kept = STACKS.try_with(|stacks| stacks.0[class].pop()).ok().flatten();
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(layout_of(class)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(kept_class(layout).map_or(layout, layout_of)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = kept_class(layout).filter(|_| halyard_cluster::lab::on(0)) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if STACKS.try_with(|stacks| unsafe { stacks.0[class].push(block) }) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, layout_of(class)) };
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (kept_class(old), kept_class(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size) },
            (was, is) if was == is => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    copy_nonoverlapping(block, moved, size.min(old.size()));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

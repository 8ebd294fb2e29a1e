//! Counts the work of trying rules, so that slow work can be moved out of the way of the rest.

use std::cell::Cell;

/// How many more steps may be taken. A step is about what one character costs a short pattern.
pub struct Effort(Cell<Option<usize>>);

impl Effort {
    /// A few milliseconds, which an async thread can spare.
    pub fn brief() -> Self {
        Self(Cell::new(Some(1 << 19)))
    }

    /// About a tenth of a second.
    pub fn quick() -> Self {
        Self(Cell::new(Some(1 << 24)))
    }

    pub fn unlimited() -> Self {
        Self(Cell::new(Some(usize::MAX)))
    }

    /// False if too few are left, and from then on. What was worked out is then worth nothing.
    pub fn spend(&self, steps: usize) -> bool {
        self.0.set(self.0.get().and_then(|left| left.checked_sub(steps)));
        !self.has_run_out()
    }

    #[cfg(test)]
    pub(crate) fn left(&self) -> usize {
        self.0.get().unwrap_or(0)
    }

    pub fn has_run_out(&self) -> bool {
        self.0.get().is_none()
    }
}

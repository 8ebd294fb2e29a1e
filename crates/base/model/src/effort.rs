//! Counts the work of trying rules, so that slow work can be moved out of the way of the rest.

use std::cell::Cell;

/// How many more steps may be taken. A step is about what one character costs a short pattern.
pub struct Effort(Cell<Option<usize>>);

impl Effort {
    /// A few milliseconds.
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

    /// Gives `work` only `steps`, and spends what it takes of them.
    pub fn at_most<T>(&self, steps: usize, work: impl FnOnce(&Self) -> T) -> T {
        let part = Self(Cell::new(Some(steps)));
        let result = work(&part);
        self.spend(steps - part.0.get().unwrap_or(0));
        result
    }

    pub fn has_run_out(&self) -> bool {
        self.0.get().is_none()
    }
}

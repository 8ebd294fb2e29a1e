//! The part of a sync token that says what its device has been told.
//!
//! The device shows nobody as present who is not in the user's [picture](crate::picture) at the mark's position. Of
//! those who are, it lacks only changes after the mark's stamp, unless the mark records a debt. So all that a device
//! is owed travels with it, and any worker can pay it.

use halyard_model::Position;

use crate::clock::Micros;

/// The last release reads these bytes too. It takes the flags for a long lag, and so repeats more.
pub type Mark = [u8; 26];

/// Why the device is to be told of everybody again, also of those who are offline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Debt {
    #[default]
    None,
    /// It has changed workers. The last one may have shown it a change that reached no other.
    Moved,
    /// Its stamp says nothing of what it holds.
    Lost,
}

#[derive(Clone, Copy, Debug)]
pub struct Place {
    /// Names the table's history, and all else on which the meaning of `stamp` depends.
    pub terms: u32,
    pub process: u32,
    pub stamp: Micros,
    pub position: Position,
    /// By how many seconds that worker's table may have been behind.
    pub lag_s: u16,
    pub debt: Debt,
    /// `stamp` is where a page ended.
    pub is_paging: bool,
}

impl Place {
    /// It stands for any longer one too.
    pub const LONGEST_LAG_S: u16 = (1 << 13) - 1;

    /// `since` is the position of its token.
    pub fn read(mark: &Mark, since: Position) -> Self {
        let (terms, rest) = mark.split_first_chunk().expect("a mark is longer");
        let (process, rest) = rest.split_first_chunk().expect("a mark is longer");
        let (stamp, rest) = rest.split_first_chunk().expect("a mark is longer");
        let (position, rest) = rest.split_first_chunk().expect("a mark is longer");
        let rest = u16::from_le_bytes([rest[0], rest[1]]);
        Self {
            terms: u32::from_le_bytes(*terms),
            process: u32::from_le_bytes(*process),
            stamp: u64::from_le_bytes(*stamp),
            position: Position(u64::from_le_bytes(*position)).min(since),
            lag_s: rest & Self::LONGEST_LAG_S,
            debt: [Debt::None, Debt::Moved, Debt::Lost, Debt::Lost][usize::from(rest >> 14)],
            is_paging: rest >> 13 & 1 == 1,
        }
    }

    pub fn write(&self) -> Mark {
        let rest = (self.debt as u16) << 14 | u16::from(self.is_paging) << 13 | self.lag_s;
        let mut mark = Mark::default();
        mark[..4].copy_from_slice(&self.terms.to_le_bytes());
        mark[4..8].copy_from_slice(&self.process.to_le_bytes());
        mark[8..16].copy_from_slice(&self.stamp.to_le_bytes());
        mark[16..24].copy_from_slice(&self.position.0.to_le_bytes());
        mark[24..].copy_from_slice(&rest.to_le_bytes());
        mark
    }
}

/// For the next token of an answer that tells nothing of presence. `since` is the position of the last.
pub fn carried_over(mark: &Mark, since: Position) -> Mark {
    Place::read(mark, since).write()
}

/// The device shows nobody as present with whom its user shared no small room at this position.
pub fn position_of(mark: &Mark, since: Position) -> Position {
    Place::read(mark, since).position
}

//! The values that go to and come from either database, and their types here.

use std::fmt;

use anyhow::{Context, Result, bail};
use halyard_identity::defused;
use halyard_model::{Json, Part};
use ruma::{
    OwnedDeviceId, OwnedEventId, OwnedRoomAliasId, OwnedRoomId, OwnedServerName, OwnedUserId,
};
use serde_json::{Value, value::RawValue};

/// A list is used as `= ANY($1)`.
#[derive(Clone)]
pub enum Parameter {
    Number(i64),
    Text(String),
    Numbers(Vec<i64>),
    Texts(Vec<String>),
}

impl Parameter {
    pub fn text(text: impl ToString) -> Self {
        Self::Text(text.to_string())
    }

    pub fn texts(texts: impl IntoIterator<Item: ToString>) -> Self {
        Self::Texts(texts.into_iter().map(|text| text.to_string()).collect())
    }
}

#[derive(Clone)]
pub enum Cell {
    Null,
    Number(i64),
    /// Text too.
    Bytes(Vec<u8>),
}

impl fmt::Display for Cell {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Null => out.write_str("NULL"),
            Self::Number(number) => number.fmt(out),
            Self::Bytes(bytes) => String::from_utf8_lossy(bytes).fmt(out),
        }
    }
}

pub trait FromCell: Sized {
    fn from_cell(cell: Cell) -> Result<Self>;
}

impl<T: FromCell> FromCell for Option<T> {
    fn from_cell(cell: Cell) -> Result<Self> {
        if matches!(cell, Cell::Null) { Ok(None) } else { T::from_cell(cell).map(Some) }
    }
}

impl FromCell for i64 {
    fn from_cell(cell: Cell) -> Result<Self> {
        let Cell::Number(number) = cell else { bail!("it holds no integer") };
        Ok(number)
    }
}

impl FromCell for Vec<u8> {
    fn from_cell(cell: Cell) -> Result<Self> {
        let Cell::Bytes(bytes) = cell else { bail!("it holds no text") };
        Ok(bytes)
    }
}

macro_rules! from_cell {
    ($($($made:ty),+ = |$from:ident: $plain:ty| $make:expr;)*) => {$($(
        impl FromCell for $made {
            fn from_cell(cell: Cell) -> Result<Self> {
                let $from = <$plain>::from_cell(cell)?;
                Ok($make)
            }
        }
    )+)*};
}

from_cell! {
    bool = |number: Option<i64>| number.is_some_and(|number| number != 0);
    u32, u64 = |number: i64| number.try_into()?;
    String = |bytes: Vec<u8>| bytes.try_into()?;
    OwnedDeviceId = |text: String| text.into();
    OwnedEventId, OwnedRoomAliasId, OwnedRoomId, OwnedServerName, OwnedUserId =
        |text: String| text.try_into()?;
    Value = |bytes: Vec<u8>| Part::from(serde_json::from_slice::<&RawValue>(&defused(&bytes))?).parse()?;
    Json = |bytes: Vec<u8>| serde_json::from_slice::<&RawValue>(&defused(&bytes))?.into();
}

pub trait FromRow: Sized {
    fn from_row(row: Vec<Cell>) -> Result<Self>;
}

macro_rules! from_row {
    () => {};
    ($first:ident $($rest:ident)*) => {
        impl<$first: FromCell, $($rest: FromCell),*> FromRow for ($first, $($rest),*) {
            fn from_row(row: Vec<Cell>) -> Result<Self> {
                let cells = &mut (1..).zip(row);
                Ok((next::<$first>(cells)?, $(next::<$rest>(cells)?),*))
            }
        }
        from_row!($($rest)*);
    };
}

from_row!(A B C D E F G H I J K L M N);

fn next<T: FromCell>(cells: &mut impl Iterator<Item = (u32, Cell)>) -> Result<T> {
    let (place, cell) = cells.next().expect("a query has a column for each field");
    T::from_cell(cell).with_context(|| format!("value {place} cannot be read"))
}

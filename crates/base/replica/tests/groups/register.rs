//! A machine that keeps numbered values, and a digest that shows any difference in their order.

use std::{
    cell::Cell,
    io,
    sync::{Arc, Mutex},
};

use halyard_replica::{Batch, Machine, Mark, View};

const DIGEST: &[u8] = b"digest";
const MARKS: &[u8] = b"marks";
/// A value of this size is the first to be marked.
pub const MARKING_BYTES: usize = 77;

pub struct Register;

impl Machine for Register {
    type Entry = (u64, bytes::Bytes);
    type Outcome = ();

    fn load(&mut self, _: &View) -> io::Result<()> {
        Ok(())
    }

    fn apply(&mut self, _: u64, (number, value): Self::Entry, batch: &mut Batch) -> io::Result<()> {
        let before = batch.get(DIGEST)?;
        let chained = [before.as_deref().unwrap_or_default(), &number.to_be_bytes()].concat();
        batch.put(DIGEST, crc32fast::hash(&chained).to_be_bytes());
        let marks =
            batch.get(MARKS)?.map(|count| u64::from_be_bytes(count[..].try_into().unwrap()));
        if let Some(count) = marks.or((value.len() == MARKING_BYTES).then_some(0)) {
            batch.put(MARKS, (count + 1).to_be_bytes());
            batch.put(mark_key(count + 1), crc32fast::hash(&chained).to_be_bytes());
        }
        batch.put([&b"n"[..], &number.to_be_bytes()].concat(), &value[..]);
        Ok(())
    }
}

/// To apply a value of this size takes a read of a bad sector.
pub const BAD_SECTOR_BYTES: usize = 4097;

/// A register that finishes installing no snapshot, and reads no bad sector, while its gate is locked.
pub struct Gated(pub Arc<Mutex<()>>);

impl Machine for Gated {
    type Entry = (u64, bytes::Bytes);
    type Outcome = ();

    fn mark(rows: View, _: &[Self::Entry], number: Option<u64>) -> Option<Mark> {
        mark(&rows, number)
    }

    fn load(&mut self, _: &View) -> io::Result<()> {
        if self.0.try_lock().is_err() {
            tokio::task::block_in_place(|| drop(self.0.lock()));
        }
        Ok(())
    }

    fn apply(&mut self, term: u64, entry: Self::Entry, batch: &mut Batch) -> io::Result<()> {
        if entry.1.len() == BAD_SECTOR_BYTES {
            thread_local!(static GATE: Cell<Option<Arc<Mutex<()>>>> = const { Cell::new(None) });
            let hang = || {
                GATE.take().inspect(|gate| tokio::task::block_in_place(|| drop(gate.lock())));
            };
            fail::cfg_callback("replica.read", hang).unwrap();
            GATE.set(Some(self.0.clone()));
            batch.get(b"in no buffer")?;
        }
        Register.apply(term, entry, batch)
    }
}

fn mark_key(number: u64) -> Vec<u8> {
    [MARKS, &number.to_be_bytes()].concat()
}

pub fn mark(view: &View, number: Option<u64>) -> Option<Mark> {
    let newest = u64::from_be_bytes(view.get(MARKS).unwrap()?[..].try_into().unwrap());
    let number = number.unwrap_or(newest);
    let hash = u32::from_be_bytes(view.get(&mark_key(number)).unwrap()?[..].try_into().unwrap());
    Some(Mark { number, hash: hash.into() })
}

pub fn digest(view: &View) -> Option<Vec<u8>> {
    view.get(DIGEST).unwrap().map(|digest| digest.to_vec())
}

pub fn numbers(view: &View) -> io::Result<Vec<u64>> {
    view.prefix(b"n").map(|row| Ok(u64::from_be_bytes(row?.0[1..].try_into().unwrap()))).collect()
}

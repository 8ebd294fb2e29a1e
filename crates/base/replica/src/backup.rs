//! A group's rows as a stream of bytes, and the *seed* from which a restored group is founded.
//!
//! After the header come pieces, each with its length and a checksum of all the pieces so far. An
//! empty piece marks the end. So a stream that is cut short, or lacks a piece, is refused.

use std::{
    io::{self, Read},
    ops::Bound,
};

use tokio::task::coop::unconstrained;

use bytes::Bytes;
use crc32fast::Hasher;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use crate::{
    disk::{Disk, Kind, Listing, RESERVED, Tree, View},
    generation::Generation,
    machine::{Batch, Machine},
    proposals::unpack_entry,
    storage::{Piece, Pieces, SEED_KEY},
    types::{GroupId, decode, encode},
};

const HEADER: &[u8; 15] = b"halyard rows 1\n";

/// A view's rows, in chunks of about a mebibyte. Reading one blocks.
pub struct Export {
    header: &'static [u8],
    pieces: Option<Pieces>,
    so_far: Hasher,
}

impl View {
    pub fn export(&self) -> Export {
        Export { header: HEADER, pieces: Some(Pieces::of_backup(self)), so_far: Hasher::new() }
    }
}

impl Iterator for Export {
    type Item = io::Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.pieces.as_mut()?.read().map(|piece| {
            self.pieces.take_if(|_| piece.is_empty());
            let body = encode(&piece);
            let length = body.len() as u32;
            let checksum = extend(&mut self.so_far, length, &body);
            let header = std::mem::take(&mut self.header);
            [header, &length.to_le_bytes(), &checksum.to_le_bytes(), &body].concat()
        }))
    }
}

impl Disk {
    /// Stores exported rows, from which the group will be founded once it is opened. One of its
    /// wanted members needs them; those that lack them get a snapshot. Blocks.
    pub fn import(&self, group: GroupId, mut input: impl Read) -> io::Result<()> {
        if read_array(&mut input)? != *HEADER {
            return Err(invalid("this is not a backup, or its format version is unknown"));
        }
        let mut so_far = Hasher::new();
        self.seed_with(group, || read_piece(&mut input, &mut so_far))
    }

    /// Like [`Self::import`], for a few rows that the caller has made.
    pub fn import_rows(&self, group: GroupId, rows: Vec<(Vec<u8>, Vec<u8>)>) -> io::Result<()> {
        let mut piece = Piece::from(rows);
        self.seed_with(group, || Ok(std::mem::take(&mut piece)))
    }

    /// Has every group that is founded from imported rows here come after `generation`. Blocks.
    pub fn supersede(&self, generation: Generation) -> io::Result<()> {
        let mut batch = self.batch();
        batch.insert(self.raft(), [Kind::Superseded as u8], encode(&generation));
        block_on(self.write(batch))
    }

    fn seed_with(
        &self,
        group: GroupId,
        mut next: impl FnMut() -> io::Result<Piece>,
    ) -> io::Result<()> {
        let (draft, mut name) = (Seed(self.forest().draft(group)?), Xxh3::new());
        while let piece = next()?
            && !piece.is_empty()
        {
            name.update(&encode(&piece));
            block_on(piece.write_to(&draft.0))?;
        }
        draft.finish(name.digest128())?;
        self.plant(group, draft).map(drop)
    }

    /// Makes a seed of the files in the group's [intake](Self::intake), which are all that `listing` names. Blocks.
    pub fn seed_from_intake(&self, group: GroupId, listing: &Listing) -> io::Result<Seed> {
        let draft = Seed(self.assemble(group, listing)?);
        // Their place in another group's log, and its members.
        let reserved = draft.view().scan(Bound::Included(RESERVED), Bound::Unbounded);
        let deletions: io::Result<Vec<_>> = reserved.map(|row| Ok((row?.0, None))).collect();
        block_on(draft.0.write(deletions?, 0))?;
        draft.0.flush()?;
        self.plant(group, draft)
    }

    /// The group's, whether or not it is finished.
    pub fn seed(&self, group: GroupId) -> io::Result<Option<Seed>> {
        Ok(self.tree(Kind::Seed, group)?.map(Seed))
    }

    fn plant(&self, group: GroupId, draft: Seed) -> io::Result<Seed> {
        if self.view(group)?.is_some() {
            let problem = format!("{group} already has a replica here: restore into an empty disk");
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, problem));
        }
        self.forest().keep(&draft.0);
        let earlier = self.tree(Kind::Seed, group)?;
        block_on(self.put(&Kind::Seed.key(group), &draft.0.name()))?;
        earlier.inspect(|earlier| self.forest().discard(earlier));
        Ok(draft)
    }
}

/// Rows that are being restored. A crash takes them back to the end of some entry. Every call blocks.
pub struct Seed(Tree);

impl Seed {
    pub fn view(&self) -> View {
        self.0.view()
    }

    /// For a `machine` that has loaded this seed, and an entry as a [`Source`](crate::Source) gave it.
    pub fn apply<M: Machine>(&self, machine: &mut M, entry: &[u8]) -> io::Result<()> {
        let mut batch = Batch::new(self.view());
        machine.apply(0, unpack_entry(entry)?, &mut batch)?;
        batch.expired.take().into_iter().for_each(|rows| self.0.expire(rows));
        block_on(self.0.write(batch.into_writes(), 0))
    }

    /// Seeds that are given one `name` must be as alike as two replicas after one entry.
    pub fn finish(&self, name: u128) -> io::Result<()> {
        block_on(self.0.write([(SEED_KEY.into(), Some(encode(&name).into()))], 0))?;
        self.0.flush()
    }

    /// Changes a finished one, and its name with it. `None` deletes a row.
    pub fn amend(&self, mut rows: Vec<(Bytes, Option<Bytes>)>) -> io::Result<()> {
        let old: Option<u128> = self.view().decoded(SEED_KEY)?;
        let name = xxh3_128(&encode(&(old, &rows)));
        rows.push((SEED_KEY.into(), Some(encode(&name).into())));
        let rows = rows.into_iter().map(|(key, row)| (key.into(), row.map(Into::into)));
        block_on(self.0.write(Vec::from_iter(rows), 0))
    }

    pub fn flush(&self) -> io::Result<()> {
        self.0.flush()
    }

    pub fn is_finished(&self) -> io::Result<bool> {
        Ok(self.view().get(SEED_KEY)?.is_some())
    }
}

/// On one of tokio's threads, a future that has used up its task's budget would never be ready.
fn block_on<T>(future: impl Future<Output = T>) -> T {
    futures::executor::block_on(unconstrained(future))
}

fn extend(so_far: &mut Hasher, length: u32, body: &[u8]) -> u32 {
    so_far.update(&length.to_le_bytes());
    so_far.update(body);
    so_far.clone().finalize()
}

fn read_piece(input: &mut impl Read, so_far: &mut Hasher) -> io::Result<Piece> {
    let length = u32::from_le_bytes(read_array(input)?);
    let checksum = u32::from_le_bytes(read_array(input)?);
    let mut body = Vec::new();
    input.take(length.into()).read_to_end(&mut body)?;
    if extend(so_far, length, &body) != checksum {
        return Err(invalid("the backup is damaged or cut short"));
    }
    decode(&body)
}

fn read_array<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    match input.read_exact(&mut bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            Err(invalid("the backup is cut short"))
        }
        result => result.map(|()| bytes),
    }
}

fn invalid(problem: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem)
}

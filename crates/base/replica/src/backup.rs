//! A group's rows as a stream of bytes.
//!
//! After the header come pieces, each with its length and a checksum of all the pieces so far. An
//! empty piece marks the end. So a stream that is cut short, or lacks a piece, is refused.

use std::io::{self, Read};

use tokio::task::coop::unconstrained;

use crc32fast::Hasher;

use crate::{
    disk::{Disk, Kind, View},
    generation::Generation,
    storage::{Piece, Pieces},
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
    /// wanted members needs them; the others get a snapshot. Blocks.
    pub fn import(&self, group: GroupId, mut input: impl Read) -> io::Result<()> {
        if read_array(&mut input)? != *HEADER {
            return Err(invalid("this is not a backup, or its format version is unknown"));
        }
        let mut so_far = Hasher::new();
        self.seed(group, || read_piece(&mut input, &mut so_far))
    }

    /// Like [`Self::import`], for a few rows that the caller has made.
    pub fn import_rows(&self, group: GroupId, rows: Vec<(Vec<u8>, Vec<u8>)>) -> io::Result<()> {
        let mut piece = Piece::from(rows);
        self.seed(group, || Ok(std::mem::take(&mut piece)))
    }

    /// Has every group that is founded from imported rows here come after `generation`. Blocks.
    pub fn supersede(&self, generation: Generation) -> io::Result<()> {
        let mut batch = self.batch();
        batch.insert(self.raft(), [Kind::Superseded as u8], encode(&generation));
        block_on(self.write(batch))
    }

    fn seed(&self, group: GroupId, mut next: impl FnMut() -> io::Result<Piece>) -> io::Result<()> {
        if self.view(group)?.is_some() {
            let problem = format!("{group} already has a replica here: restore into an empty disk");
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, problem));
        }
        let draft = self.forest().draft(group)?;
        while let piece = next()?
            && !piece.is_empty()
        {
            block_on(piece.write_to(&draft))?;
        }
        draft.flush()?;
        self.forest().keep(&draft);
        let earlier = self.tree(Kind::Seed, group)?;
        let mut batch = self.batch();
        batch.insert(self.raft(), Kind::Seed.key(group), encode(&draft.name()));
        block_on(self.write(batch))?;
        earlier.inspect(|earlier| self.forest().discard(earlier));
        Ok(())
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

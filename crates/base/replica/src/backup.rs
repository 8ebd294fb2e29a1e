//! A group's rows as a stream of bytes.
//!
//! After the header come pieces, each with its length and checksum. An empty piece marks the end,
//! so a truncated stream is refused.

use std::io::{self, Read, Write};

use futures::executor::block_on;

use crate::{
    disk::{Disk, Draft, Durability, Kind, View},
    storage::{Piece, Pieces},
    types::{GroupId, decode, encode},
};

const HEADER: &[u8; 15] = b"halyard rows 1\n";

impl View {
    /// Blocks. For a copy with every acknowledged write, take the view after a read barrier.
    pub fn export(&self, mut out: impl Write) -> io::Result<()> {
        out.write_all(HEADER)?;
        let mut pieces = Pieces::of_backup(self);
        loop {
            let piece = pieces.read()?;
            let body = encode(&piece);
            out.write_all(&(body.len() as u32).to_le_bytes())?;
            out.write_all(&crc32fast::hash(&body).to_le_bytes())?;
            out.write_all(&body)?;
            if piece.is_empty() {
                return out.flush();
            }
        }
    }
}

impl Disk {
    /// Stores exported rows, from which the group will be founded once it is opened. One of its
    /// wanted members needs them; the others get a snapshot. Blocks.
    pub fn import(&self, group: GroupId, mut input: impl Read) -> io::Result<()> {
        if self.view(group)?.is_some() {
            let problem = format!("{group} already has a replica here: restore into an empty disk");
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, problem));
        }
        if read_array(&mut input)? != *HEADER {
            return Err(invalid("this is not a backup, or its format version is unknown"));
        }
        let draft = self.draft(group)?;
        loop {
            let piece = read_piece(&mut input)?;
            let is_last = piece.is_empty();
            let durability = if is_last { Durability::Synced } else { Durability::Visible };
            block_on(self.write(piece.into_batch(self, draft.keyspace()), durability))?;
            if is_last {
                break;
            }
        }
        let earlier = self.keyspace(Kind::Seed, group)?;
        let mut batch = self.batch();
        batch.insert(self.raft(), Kind::Seed.key(group), encode(&&**draft.keep().name()));
        block_on(self.write(batch, Durability::Synced))?;
        drop(earlier.map(|earlier| Draft::new(self.clone(), earlier)));
        Ok(())
    }
}

fn read_piece(input: &mut impl Read) -> io::Result<Piece> {
    let length = u32::from_le_bytes(read_array(input)?);
    let checksum = u32::from_le_bytes(read_array(input)?);
    let mut body = Vec::new();
    input.take(length.into()).read_to_end(&mut body)?;
    if crc32fast::hash(&body) != checksum {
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

//! What the cluster knows of files: who uploaded each, and which are taken down.

use halyard_model::Hint;
use ruma::{OwnedUserId, ServerName};
use serde::{Deserialize, Serialize};

use crate::{request, server_policy::plain_host};

/// The store for media tells ids apart by no more than so many characters.
pub const TELLING_CHARACTERS: usize = 64;

/// Part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    pub id: String,
    pub ts: u64,
    pub bytes: u64,
    pub content_type: String,
    pub name: Option<String>,
}

/// So that a quota also bounds the number of files.
pub const LEAST_COUNTED_BYTES: u64 = 16 << 10;

/// Lists a file as it is stored. It is counted already, and what a larger attempt added is taken back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteUpload {
    pub user: OwnedUserId,
    pub upload: Upload,
}
request!(Command NoteUpload by user -> ());

/// The next few, by id. The list ends with an empty reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUploads {
    pub user: OwnedUserId,
    pub after: Option<String>,
}
request!(Query ListUploads in Bulk by user -> Vec<Upload>);

/// The owner of a file's [`Mark`]. All spellings of an address that may lead to one file have the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileKey(String);

impl FileKey {
    pub fn new(server: &ServerName, id: &str) -> Self {
        Self(format!("mxc://{}/{id:.TELLING_CHARACTERS$}", plain_host(server)))
    }

    /// It is on its partition's roster while the file is taken down.
    pub fn takedown(&self) -> Hint {
        Hint::of(&self.0)
    }
}

impl AsRef<str> for FileKey {
    fn as_ref(&self) -> &str {
        &self.0
    }
}

/// Most files have none. Part of the disk format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// It cannot be quarantined.
    Protected,
    /// With the admin, unless an operator did it.
    Quarantined(Option<OwnedUserId>),
    Deleted,
}

impl Mark {
    pub fn hides(&self) -> bool {
        *self != Self::Protected
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Marking {
    /// Only [`Mark::Deleted`] replaces another.
    Set(Mark),
    Unquarantine,
    Unprotect,
}

/// Replies with the mark that the file had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkFile {
    pub file: FileKey,
    pub marking: Marking,
}
request!(Command MarkFile by file -> Option<Mark>);

/// In the order asked for. All must be on one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMarks(pub Vec<FileKey>);
request!(Query ReadMarks -> Vec<Option<Mark>>);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_spelling_of_an_address_escapes_its_mark() {
        let key = |server: &str, id: &str| FileKey::new(server.try_into().unwrap(), id);
        for server in ["FAR.test", "far.test.", "far.test:8448"] {
            assert_eq!(key(server, "a"), key("far.test", "a"));
        }
        assert_eq!(key("far.test", &"a".repeat(65)), key("far.test", &"a".repeat(64)));
        assert_ne!(key("far.test", "a"), key("far.test", "A"));
    }
}

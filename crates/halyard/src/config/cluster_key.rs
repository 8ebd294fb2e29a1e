//! `cluster.key`: the secrets that admit nodes and operators, and the one that names the cluster.
//!
//! A new cluster's file is one line, which is both. Once the secret has been changed it reads:
//!
//! ```text
//! secret BASE64          the newest
//! secret BASE64          the one before, until every node has the newest
//! #retired BASE64        each one that was dropped, since it opens its part of the archive
//! founded-with BASE64    the first line that the file ever had
//! ```
//!
//! The founding secret admits nobody by itself. Disks, backups and the checksums of sync tokens stay
//! keyed by it, so a change spoils none of them. It comes last, so that half a file is no valid one.

use std::path::Path;

use anyhow::{Context, Result, bail};
use halyard_archive::Cipher;
use itertools::Itertools;

use super::{read_text, secrets};

type Secret = [u8; 32];

const SECRET: &str = "secret";
/// Release 0.4.0 takes it for a comment.
const RETIRED: &str = "#retired";
const FOUNDED_WITH: &str = "founded-with";

#[derive(Clone, PartialEq, Eq)]
pub struct ClusterKey {
    /// The newest first. There is at least one.
    pub admitting: Vec<Secret>,
    pub retired: Vec<Secret>,
    pub founding: Secret,
}

impl ClusterKey {
    pub fn read(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        match text.contains(FOUNDED_WITH) || text.split_whitespace().any(|word| word == SECRET) {
            true => Self::parse(&text).with_context(|| format!("in {}", path.display())),
            false => {
                let founding = secrets::parse(&text, path)?;
                Ok(Self { admitting: vec![founding], retired: Vec::new(), founding })
            }
        }
    }

    fn parse(text: &str) -> Result<Self> {
        let (mut admitting, mut retired, mut founding) = (Vec::new(), Vec::new(), None);
        for (number, line) in (1..).zip(text.lines()) {
            let decode = |word| {
                let context = || format!("line {number} needs 32 bytes in base64");
                secrets::decode(word).with_context(context)
            };
            let words = line.split_whitespace().enumerate();
            let words = words.take_while(|it| *it == (0, RETIRED) || !it.1.starts_with('#'));
            match Vec::from_iter(words.map(|it| it.1))[..] {
                [] => {}
                _ if founding.is_some() => bail!("`{FOUNDED_WITH}` must be the last line"),
                [SECRET, word] => admitting.push(decode(word)?),
                [RETIRED, word] => retired.push(decode(word)?),
                [FOUNDED_WITH, word] => founding = Some(decode(word)?),
                _ => bail!(
                    "line {number} must be `{SECRET}`, `{RETIRED}` or `{FOUNDED_WITH}`, and then BASE64"
                ),
            }
        }
        match founding {
            None => {
                bail!("the last line must be `{FOUNDED_WITH}`, with the cluster's first secret")
            }
            Some(_) if admitting.is_empty() => bail!("no line starts with `{SECRET}`"),
            Some(founding) => Ok(Self { admitting, retired, founding }),
        }
    }

    pub fn newest(&self) -> &Secret {
        &self.admitting[0]
    }

    /// Every secret, the newest first.
    pub fn all(&self) -> impl Iterator<Item = &Secret> {
        self.admitting.iter().chain(&self.retired).chain([&self.founding]).unique()
    }

    /// The one that encrypts comes first. During a change that is the old one, since a copy of the
    /// file may yet lack the new.
    pub fn for_archive(&self) -> Vec<Secret> {
        self.admitting.last().into_iter().chain(self.all()).unique().copied().collect()
    }

    pub fn cipher(&self) -> Cipher {
        Cipher::new(&self.for_archive())
    }

    pub fn to_file(&self) -> String {
        let admitting = self.admitting.iter().map(|secret| (SECRET, secret));
        let retired = self.retired.iter().map(|secret| (RETIRED, secret));
        let lines = admitting.chain(retired).chain([(FOUNDED_WITH, &self.founding)]);
        String::from_iter(lines.map(|(word, it)| format!("{word} {}\n", secrets::encode(it))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_read_whole_or_not_at_all() {
        let key = ClusterKey {
            admitting: vec![[2; 32], [3; 32]],
            retired: vec![[4; 32]],
            founding: [1; 32],
        };
        let text = key.to_file();
        let typed = format!("# changed in May\n\n{}", text.replace('\n', " # note\r\n"));
        assert!([&text, &typed].iter().all(|text| ClusterKey::parse(text).unwrap() == key));
        assert!((0..text.trim().len()).all(|end| ClusterKey::parse(&text[..end]).is_err()));
    }
}

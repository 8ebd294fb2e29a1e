//! How stored rows and messages change from one release to the next.
//!
//! Both are `postcard`, which writes neither names nor the lengths of structs. So a released type
//! grows in only two ways: an enum gains a variant at its end, and a struct gains an [`Added`].
//!
//! Nodes of two releases may share a cluster. The cluster's own [`Format`] is in its map, and no node
//! writes or sends anything of a later one. It is raised only once every node knows the next.

use std::fmt;

use bytes::Bytes;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, DeserializeOwned, SeqAccess, Visitor},
    ser,
};

/// Numbers all that a release stores and sends: data folders, backups and the wire between nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u32);

impl Format {
    /// The newest that this build knows.
    pub const NEWEST: Self = Self(8 + cfg!(next_release) as u32);
    /// The oldest that it can still write, and so share a cluster with.
    pub const OLDEST_WRITTEN: Self = Self(7);
    /// The release whose finalize gives a cluster that format.
    pub const RELEASE_OF_OLDEST_WRITTEN: &str = "0.6.0";
    /// The oldest whose folders and backups it opens.
    pub const OLDEST_READ: Self = Self(2);
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A field that a struct gained in format `SINCE`. It is absent from what was written before, and a
/// build that does not know it passes over it.
///
/// It goes last, in a struct that nothing follows: a table's whole value, a Raft entry, a message, or
/// the `T` of another `Added`. Several may follow each other there.
///
/// A struct within a list or another struct can grow only if it was released with an `Added<(), _>`
/// at its end, which takes one byte. A later format puts its fields in place of the `()`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Added<T, const SINCE: u32>(Option<T>);

impl<T, const SINCE: u32> Added<T, SINCE> {
    /// Compiles only if every node that may share a cluster with this build knows the field.
    pub fn new(value: T) -> Self {
        const { assert!(SINCE <= Format::OLDEST_WRITTEN.0, "use `Added::if_allowed`") };
        Self(Some(value))
    }

    /// Absent until the cluster's format has the field.
    pub fn if_allowed(cluster: Format, value: T) -> Self {
        Self((cluster.0 >= SINCE).then_some(value))
    }

    pub fn get(&self) -> Option<&T> {
        self.0.as_ref()
    }

    pub fn into_inner(self) -> Option<T> {
        self.0
    }
}

impl<T, const SINCE: u32> Default for Added<T, SINCE> {
    fn default() -> Self {
        Self(None)
    }
}

/// A zero, or a one and then the value as a string of bytes. In JSON it is a plain `Option`.
impl<T: Serialize, const SINCE: u32> Serialize for Added<T, SINCE> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return self.0.serialize(serializer);
        }
        let encoded = self.0.as_ref().map(postcard::to_stdvec).transpose();
        encoded.map_err(ser::Error::custom)?.map(Bytes::from).serialize(serializer)
    }
}

impl<'de, T: DeserializeOwned, const SINCE: u32> Deserialize<'de> for Added<T, SINCE> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Option::deserialize(deserializer).map(Self);
        }
        let encoded = deserializer.deserialize_tuple(2, BytesIfAny)?;
        encoded.map(postcard::from_bytes).transpose().map(Self).map_err(de::Error::custom)
    }
}

struct BytesIfAny;

impl<'de> Visitor<'de> for BytesIfAny {
    type Value = Option<&'de [u8]>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an added field, or the end")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        // Reading one byte fails only at the end of the input.
        match parts.next_element::<u8>().unwrap_or(None) {
            None | Some(0) => Ok(None),
            Some(1) => parts.next_element(),
            Some(_) => Err(de::Error::custom("an added field begins with 0 or 1")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Released = (u64, String);
    type Grown = (u64, String, Added<String, 6>);
    type GrownTwice = (u64, String, Added<String, 6>, Added<bool, 7>);

    fn read_as<T: DeserializeOwned>(written: &impl Serialize) -> T {
        postcard::from_bytes(&postcard::to_stdvec(written).unwrap()).unwrap()
    }

    fn grown(cluster: u32) -> Grown {
        (7, "old".into(), Added::if_allowed(Format(cluster), "new".into()))
    }

    #[test]
    fn each_build_reads_what_the_others_wrote() {
        let released: Released = (7, "old".into());
        let newest: GrownTwice = (7, "old".into(), grown(7).2, Added::if_allowed(Format(7), true));
        assert_eq!(read_as::<GrownTwice>(&newest), newest);
        assert_eq!(read_as::<Grown>(&newest), grown(6));
        assert_eq!(read_as::<Released>(&newest), released);

        let (_, _, first, second) = read_as::<GrownTwice>(&released);
        assert_eq!((first.get(), second.get()), (None, None));
        let (_, _, first, second) = read_as::<GrownTwice>(&grown(6));
        assert_eq!((first.into_inner(), second.get()), (Some("new".into()), None));
    }

    #[test]
    fn a_field_is_written_only_once_the_cluster_has_its_format() {
        let written = [5, 6, 7].map(|cluster| read_as::<Grown>(&grown(cluster)).2.get().is_some());
        assert_eq!(written, [false, true, true]);
    }

    #[test]
    fn a_struct_in_a_list_grows_into_the_place_that_it_kept() {
        type WithPlace = (u64, String, Added<(), 5>);
        let (list, after): (Vec<WithPlace>, u8) = read_as(&(vec![grown(6), grown(5)], 9_u8));
        assert!(list.iter().all(|it| (it.0, &*it.1) == (7, "old")) && after == 9);

        let released: Vec<WithPlace> = vec![(7, "old".into(), Added::default()); 2];
        assert_eq!(read_as::<Vec<Grown>>(&released), [grown(5), grown(5)]);
    }

    #[test]
    fn a_field_that_is_cut_short_is_an_error_and_not_an_absence() {
        let whole = postcard::to_stdvec(&grown(6)).unwrap();
        let begun = postcard::to_stdvec(&grown(5)).unwrap().len();
        assert!(
            (begun..whole.len()).all(|end| postcard::from_bytes::<Grown>(&whole[..end]).is_err())
        );
    }
}

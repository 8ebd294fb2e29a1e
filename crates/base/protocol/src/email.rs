//! Accounts' email addresses.
//!
//! An address and its account are on different partitions, so each has a row. The account *lists* the address,
//! and the address names its [`Holder`]. It is the account's only while both name the same [`Listing`].
//! So whatever cuts a change short, or restores only one of the two, opens no account.

use std::{collections::BTreeSet, fmt};

use halyard_model::{Error, Format, Result, now_ms};
use halyard_wire::Message;
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use crate::{
    accounts::{CheckedPassword, Devices, SetPassword},
    ordered, request,
};

/// From then on, every store removes addresses [with a password](SetPassword::removes).
pub const REMOVED_WITH_PASSWORD_SINCE: Format = Format(8);
/// From then on, a store [keeps](KeepReset) each request for a reset.
pub const KEEPS_RESETS_SINCE: Format = Format(8);
/// From then on, a domain is stored in ASCII. Release 0.6.0 finds it only as it is typed.
pub const IN_ASCII_SINCE: Format = Format(8);
/// How long an address counts as new.
pub const NEW_FOR_DAYS: u64 = 30;
/// For one account.
pub const MOST_ADDRESSES: usize = 20;

/// A bare `name@domain` in lower case. It has no character that means anything in a header.
///
/// The domain is in ASCII, unless it has no such form, or release 0.6.0 stored it as it was typed.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Address {
    text: String,
    /// How it has just been typed, which is how release 0.6.0 would have stored it.
    #[serde(skip)]
    typed: Option<String>,
}

impl PartialEq for Address {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

impl Address {
    /// SMTP's limits.
    const MOST_BYTES: usize = 254;
    const MOST_NAME_BYTES: usize = 64;
    /// Each costs a read.
    const MOST_SPELLINGS: usize = 16;

    pub fn parse(typed: &str) -> Result<Self> {
        let text = typed.trim().to_lowercase();
        // A domain without an ASCII form has only one spelling.
        let sound = in_ascii(&text).into_iter().chain([text.clone()]).find(|it| Self::is_sound(it));
        sound.map(|sound| Self { text: sound, typed: Some(text) }).ok_or_else(|| {
            Error::invalid_param("That is no email address, such as ann@example.org")
        })
    }

    fn is_sound(text: &str) -> bool {
        text.len() <= Self::MOST_BYTES
            && text.split_once('@').is_some_and(|(name, domain)| {
                name.len() <= Self::MOST_NAME_BYTES
                    && is_dotted(name, "!#$%&'*+-/=?^_`{|}~")
                    // In a header, that begins an encoded word.
                    && !name.contains("=?")
                    && is_dotted(domain, "-")
            })
    }

    /// As release 0.6.0 would store it, if every other spelling leads to that one. Otherwise, or if it has
    /// lost how it was typed, in the usual Unicode.
    pub fn as_typed(&self) -> Self {
        let (name, domain) = self.text.split_once('@').unwrap_or_default();
        let in_unicode = || format!("{name}@{}", idna::domain_to_unicode(domain).0);
        let found = Self { text: self.text.clone(), typed: None }.earlier_spellings();
        let is_found = |typed: &String| found.iter().chain([self]).any(|it| it.text == *typed);
        let text = self.typed.clone().filter(is_found).unwrap_or_else(in_unicode);
        if Self::is_sound(&text) { Self { text, typed: None } } else { self.clone() }
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// For one that was stored, the form that [`Self::parse`] gives today.
    pub fn current(&self) -> Self {
        Self::parse(&self.text).unwrap_or_else(|_| self.clone())
    }

    /// The other forms in which release 0.6.0 may have stored it: as it was typed, or with either form of each label.
    pub fn earlier_spellings(&self) -> Vec<Self> {
        let (name, domain) = self.text.split_once('@').unwrap_or_default();
        let mut domains = vec![Vec::new()];
        for label in domain.split('.') {
            let mut forms = vec![idna::domain_to_unicode(label).0];
            if forms[0] != label && domains.len() < Self::MOST_SPELLINGS {
                forms.push(label.into());
            }
            let longer = |it: &Vec<String>| {
                Vec::from_iter(
                    forms.iter().map(|form| [&it[..], std::slice::from_ref(form)].concat()),
                )
            };
            domains = domains.iter().flat_map(longer).collect();
        }
        let all = domains.into_iter().map(|labels| format!("{name}@{}", labels.join(".")));
        let all = BTreeSet::from_iter(all.chain(self.typed.clone())).into_iter();
        all.filter(|it| *it != self.text).map(|text| Self { text, typed: None }).collect()
    }

    /// Matrix takes `ß` and `ss` for the same, which capitals make them. A mail server may not, so mail
    /// goes only to an address as it was confirmed, and never to another with its id. Domains that
    /// differ so can have different owners, and are kept apart.
    pub fn id(&self) -> AddressId {
        let (name, domain) = self.text.split_once('@').unwrap_or((&self.text, ""));
        let name = name.to_uppercase().to_lowercase();
        AddressId(blake3::hash(format!("email {name}@{domain}").as_bytes()).to_string())
    }
}

/// An international domain has two spellings, and every mail server takes this one.
fn in_ascii(address: &str) -> Option<String> {
    let (name, domain) = address.split_once('@').filter(|it| is_dotted(it.1, "-"))?;
    Some(format!("{name}@{}", idna::domain_to_ascii(domain).ok()?))
}

/// Words of letters, digits and `signs`, with one dot between each two.
fn is_dotted(text: &str, signs: &str) -> bool {
    let is_unseen = |c: char| {
        c.is_control()
            || c.is_whitespace()
            || matches!(c, '\u{ad}' | '\u{200b}'..='\u{206f}' | '\u{feff}')
    };
    let fits = |c: char| match c.is_ascii() {
        true => c.is_ascii_alphanumeric() || signs.contains(c),
        false => !is_unseen(c),
    };
    text.split('.').all(|word| !word.is_empty() && word.chars().all(fits))
}

impl fmt::Display for Address {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.text.fmt(out)
    }
}

/// A hash, so that an address's text is only in its account's row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AddressId(String);

impl AsRef<str> for AddressId {
    fn as_ref(&self) -> &str {
        &self.0
    }
}

/// A random number. An address that is removed and added again has a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedAddress {
    pub address: Address,
    pub listing: Listing,
    pub added_ts: u64,
    pub validated_ts: u64,
}

impl SetPassword {
    /// A password that signs devices out takes the account back, so an intruder's address must go too.
    ///
    /// A reset keeps only the address whose `link` has set the password. Someone who knows the old
    /// password may be changing it by routine, and keeps those that are no longer new.
    pub fn removes(&self, listed: &ListedAddress, link: Option<Listing>) -> bool {
        let is_new = now_ms().saturating_sub(listed.added_ts) < NEW_FOR_DAYS * 86_400_000;
        match (&self.log_out, link) {
            (Devices::These(_), _) => false,
            (_, Some(link)) => listed.listing != link,
            (_, None) => self.checked.is_none() || is_new,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub user: OwnedUserId,
    pub listing: Listing,
}

/// By the time of its reply the account holds the address, or has dropped it because another does.
#[derive(Clone, Serialize, Deserialize)]
pub struct AddAddress {
    pub user: OwnedUserId,
    /// `None` for an operator.
    pub checked: Option<CheckedPassword>,
    pub listed: ListedAddress,
}
request!(Command AddAddress by user -> () {
    const AWAITS_JOBS: bool = true;
});

#[derive(Clone, Serialize, Deserialize)]
pub struct RemoveAddress {
    pub user: OwnedUserId,
    pub id: AddressId,
}
request!(Command RemoveAddress by user -> ());

/// All that open the account, or may come to. Of a deactivated account there are none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAddresses {
    pub user: OwnedUserId,
}
request!(Query ListAddresses by user -> Vec<ListedAddress>);

/// The next few of one partition's addresses that were there when their account got a new password, and
/// whom to go on after. Since format 8.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindOlderThanPassword {
    pub after: Option<OwnedUserId>,
    /// A restore leaves no trace of when a password was set, so any change of the account may be one.
    pub was_restored: bool,
}
request!(Query FindOlderThanPassword in Bulk -> (Vec<(OwnedUserId, Address)>, Option<OwnedUserId>));

/// Its account may no longer list it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadHolder {
    pub id: AddressId,
}
request!(Query ReadHolder by id -> Option<Holder>);

/// Sets the password, unless the account is locked or has lost the listing to which the link was sent.
#[derive(Clone, Serialize, Deserialize)]
pub struct ResetPassword {
    pub user: OwnedUserId,
    pub listing: Listing,
    pub set: SetPassword,
}
request!(Command ResetPassword by user -> () {
    const AWAITS_JOBS: bool = true;

    fn ends_sessions(&self) -> bool {
        true
    }
});

/// Has a sync node mail a reset, and another if that one stops first.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeepReset {
    pub address: AddressId,
    pub mail: MailReset,
}
request!(Command KeepReset by address -> ());

/// From a store to a sync node, which replies within seconds whether it is done with it. A repeat sends nothing more.
#[derive(Clone, Serialize, Deserialize)]
pub struct MailReset {
    pub id: u128,
    /// Only sync nodes can read it.
    pub sealed: String,
    /// No attempt begins after this.
    pub expires_ts: u64,
}

impl Message for MailReset {
    const NAME: &'static str = "email.MailReset";
    type Reply = bool;
}

ordered!(ByKey: AddAddress, RemoveAddress, ResetPassword);
ordered!(Adds: KeepReset);

pub fn spent_link() -> Error {
    Error::forbidden("The link has expired, or has been used. Ask for a new one")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bare_address_is_taken() {
        for (typed, kept) in
            [(" Ann.B+x@Example.ORG\n", "ann.b+x@example.org"), ("Åsa@bü.de", "åsa@xn--b-eha.de")]
        {
            assert_eq!(Address::parse(typed).unwrap().as_str(), kept);
        }
        let long = [format!("{}@a.org", "a".repeat(65)), format!("a@{}.org", "a".repeat(250))];
        let odd = [
            "",
            "ann",
            "@a.org",
            "ann@",
            "ann@a..org",
            ".ann@a.org",
            "a@b@c.org",
            "a nn@a.org",
            "Ann <ann@a.org>",
            "ann@a.org,bob@a.org",
            "ann@a.org\r\nBcc: bob@a.org",
            "\"a\"@a.org",
            "ann@[127.0.0.1]",
            "ann\u{202e}@a.org",
            "ann\u{85}x@a.org",
            "ann\0@a.org",
            "=?utf-8?q?x=40y?=@a.org",
        ];
        for typed in odd.into_iter().chain(long.iter().map(String::as_str)) {
            assert!(Address::parse(typed).is_err(), "{typed:?}");
        }
    }

    #[test]
    fn spellings_that_matrix_folds_share_an_id_and_keep_their_text() {
        let [sharp, plain, other] =
            ["Strauß@a.org", "strauss@A.org", "straus@a.org"].map(|it| Address::parse(it).unwrap());
        assert!(sharp.id() == plain.id() && sharp != plain && plain.id() != other.id());
        let id = |typed| Address::parse(typed).unwrap().id();
        assert!(id("a@maıl.org") != id("a@mail.org") && id("a@strauß.de") != id("a@strauss.de"));
    }
}

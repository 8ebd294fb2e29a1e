//! Says where a preview may be fetched from. No IO happens here.

use std::net::IpAddr;

use halyard_http::PreviewRanges;
use halyard_model::{Error, Result};
use url::{Host, Url};

const LONGEST_URL: usize = 4096;

#[derive(Clone)]
pub struct Guard(pub PreviewRanges);

impl Guard {
    pub fn admits(&self, address: IpAddr) -> bool {
        !self.0.denies(address) && (halyard_peers::is_public(address) || self.0.allows(address))
    }

    /// A host name passes here. Its addresses are [judged](Self::admits) at each connection. The URL's
    /// parser has already turned spellings such as `0x7f.1` into the address.
    pub fn check(&self, url: &Url) -> Result<()> {
        if !is_web_link(url) {
            let message =
                format!("Only HTTP and HTTPS links of up to {LONGEST_URL} bytes have previews");
            return Err(Error::invalid_param(message));
        }
        if !url.username().is_empty() || url.password().is_some() {
            return Err(Error::forbidden("A link with a name or a password has no preview"));
        }
        let is_admitted = match url.host() {
            Some(Host::Domain(_)) => true,
            Some(Host::Ipv4(address)) => self.admits(address.into()),
            Some(Host::Ipv6(address)) => self.admits(address.into()),
            None => false,
        };
        is_admitted.then_some(()).ok_or_else(out_of_bounds)
    }
}

pub fn is_web_link(url: &Url) -> bool {
    matches!(url.scheme(), "http" | "https") && url.as_str().len() <= LONGEST_URL
}

/// It is the same for a name that does not exist, so it tells nothing of the private network.
pub fn out_of_bounds() -> Error {
    Error::forbidden("The link leads to no address that this server fetches previews from")
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn guard(allowed: &[&str], denied: &[&str]) -> Guard {
        let parse = |ranges: &[&str]| ranges.iter().map(|it| it.parse().unwrap()).collect();
        Guard(PreviewRanges { allowed: parse(allowed), denied: parse(denied) })
    }

    fn passes(guard: &Guard, host: &str) -> bool {
        guard.check(&format!("http://{host}/").parse().unwrap()).is_ok()
    }

    #[test]
    fn no_spelling_of_a_private_address_passes() {
        let loopback = ["127.0.0.1", "127.1", "0x7f.1", "2130706433", "0177.0.0.1", "①②⑦.0.0.1"];
        let private = ["0", "10.0.0.1", "172.16.0.1", "192.168.0.1", "169.254.0.7", "100.64.0.1"];
        let six =
            ["[::]", "[::1]", "[::ffff:10.0.0.1]", "[64:ff9b::a00:1]", "[fd00::1]", "[fe80::1]"];
        for host in [loopback, private, six].concat() {
            assert!(!passes(&guard(&[], &[]), host), "{host}");
        }
        for host in ["172.32.0.1", "[2a00::1]", "example.org:8080"] {
            assert!(passes(&guard(&[], &[]), host), "{host}");
        }
    }

    #[test]
    fn an_allowed_range_opens_only_itself_and_a_denied_one_wins() {
        let denied = ["10.1.2.0/24", "172.32.0.0/16", "::ffff:10.1.3.0/120"];
        let guard = guard(&["10.1.0.0/16", "::/0"], &denied);
        for (host, is_open) in [
            ("10.1.3.1", false),
            ("10.1.1.1", true),
            ("[::ffff:10.1.1.1]", true),
            ("10.2.0.1", false),
            ("[::ffff:10.2.0.1]", false),
            ("10.1.2.3", false),
            ("[::ffff:10.1.2.3]", false),
            ("172.32.0.1", false),
        ] {
            assert_eq!(passes(&guard, host), is_open, "{host}");
        }
    }

    #[test]
    fn only_plain_web_links_pass() {
        let long = format!("http://example.org/{}", "a".repeat(LONGEST_URL));
        for url in ["file:///a", "ftp://example.org", "data:,a", "http://a:b@example.org", &long] {
            assert!(guard(&[], &[]).check(&url.parse().unwrap()).is_err(), "{url}");
        }
    }
}

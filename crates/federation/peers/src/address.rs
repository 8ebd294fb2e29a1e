//! Tells the addresses of the public internet from those that a stranger must not point us at.

use std::{net::IpAddr, sync::LazyLock};

use ipnetwork::IpNetwork;

/// Whether we may connect to an address that a remote name led to.
pub type Guard = fn(IpAddr) -> bool;

/// From IANA's registries of special-purpose addresses.
static RESERVED: LazyLock<Vec<IpNetwork>> = LazyLock::new(|| {
    [
        "0.0.0.0/8",
        "10.0.0.0/8",
        "100.64.0.0/10",
        "127.0.0.0/8",
        "169.254.0.0/16",
        "172.16.0.0/12",
        "192.0.0.0/24",
        "192.0.2.0/24",
        "192.88.99.0/24",
        "192.168.0.0/16",
        "198.18.0.0/15",
        "198.51.100.0/24",
        "203.0.113.0/24",
        "224.0.0.0/3",
        // All of IPv6 but global unicast. This covers the forms that wrap an IPv4 address.
        "::/3",
        "4000::/2",
        "8000::/1",
        // Tunnels and documentation.
        "2001::/23",
        "2001:db8::/32",
        "2002::/16",
        "3fff::/20",
    ]
    .map(|range| range.parse().expect("a valid range"))
    .into()
});

pub fn is_public(address: IpAddr) -> bool {
    !RESERVED.iter().any(|range| range.contains(address))
}

/// A host that is an IP literal never reaches the resolver, so it is checked here. The URL parser
/// has already turned spellings such as `0x7f.1` into the address.
pub fn permits(guard: Guard, url: &url::Url) -> bool {
    match url.host() {
        Some(url::Host::Domain(_)) => true,
        Some(url::Host::Ipv4(address)) => guard(address.into()),
        Some(url::Host::Ipv6(address)) => guard(address.into()),
        None => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_global_unicast_is_public() {
        let public = |address: &str| is_public(address.parse().unwrap());
        for address in ["127.0.0.1", "10.1.2.3", "172.31.0.1", "169.254.0.7", "255.255.255.255"] {
            assert!(!public(address), "{address}");
        }
        for address in ["::", "::1", "::ffff:127.0.0.1", "64:ff9b::a00:1", "fd00::1", "fe80::1"] {
            assert!(!public(address), "{address}");
        }
        assert!(public("172.32.0.1") && public("2a00::1"));
    }
}

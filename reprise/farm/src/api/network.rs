//! Where tokens, passwords and results may travel in clear text.

use serde::{Deserialize, Serialize};
use std::net::IpAddr;

/// How the operator lifts the rule against clear text, for the end of an error's message.
pub(crate) const UNLESS_ENCRYPTED: &str = "if a VPN, a service mesh or a proxy encrypts this \
    traffic, pass --encrypted-network or set REPRISE_ENCRYPTED_NETWORK=1";

/// What the operator says of the network between a farm's machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Network {
    /// Anyone may be listening, so whatever leaves a machine needs TLS.
    #[default]
    Untrusted,
    /// Something else encrypts it.
    Encrypted,
}

impl Network {
    /// Whether a server may take clear text on this address.
    pub fn may_listen_in_clear(self, address: IpAddr) -> bool {
        self == Network::Encrypted || address.to_canonical().is_loopback()
    }

    /// Whether a client may send clear text to this name or address. No name is looked up, since
    /// the answer could differ by the time of the connection.
    pub fn may_send_in_clear(self, host: &str) -> bool {
        match host.trim_matches(['[', ']']).parse::<IpAddr>() {
            // A server that listens everywhere prints that address, and it leads to this machine.
            Ok(address) => address.is_unspecified() || self.may_listen_in_clear(address),
            Err(_) => self == Network::Encrypted || host.eq_ignore_ascii_case("localhost"),
        }
    }
}

#[test]
fn clear_text_stays_on_this_machine_unless_the_network_is_encrypted() {
    for host in ["127.0.0.1", "127.8.9.1", "[::1]", "::ffff:127.0.0.1", "LocalHost", "0.0.0.0"] {
        assert!(Network::Untrusted.may_send_in_clear(host), "{host}");
    }
    for host in ["192.0.2.1", "[2001:db8::1]", "farm", "localhost.example", "127.0.0.1.example"] {
        assert!(!Network::Untrusted.may_send_in_clear(host), "{host}");
        assert!(Network::Encrypted.may_send_in_clear(host), "{host}");
    }
    for (address, may) in [("::1", true), ("0.0.0.0", false), ("::", false), ("192.0.2.1", false)] {
        assert_eq!(Network::Untrusted.may_listen_in_clear(address.parse().unwrap()), may);
        assert!(Network::Encrypted.may_listen_in_clear(address.parse().unwrap()));
    }
}

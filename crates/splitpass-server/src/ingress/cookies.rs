//! Stateless proofs that a source address receives the node's datagrams.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use siphasher::sip128::SipHasher24;
use splitpass_protocol::transport::Cookie;
use subtle::ConstantTimeEq;

/// A cookie is valid in the period in which it was issued, and in the next.
const PERIOD: Duration = Duration::from_secs(120);

/// Issues and verifies cookies under a key that lasts as long as the process.
///
/// The MAC is SipHash-2-4, as in DNS cookies (RFC 9018). It does not cover the port, because limits
/// apply to addresses.
pub(crate) struct Cookies {
    hasher: SipHasher24,
    start_time: Instant,
}

impl Cookies {
    pub(crate) fn new() -> Self {
        Self { hasher: SipHasher24::new_with_key(&rand::random()), start_time: Instant::now() }
    }

    pub(crate) fn issue(&self, address: IpAddr) -> Cookie {
        self.compute_cookie(address, self.get_period())
    }

    pub(crate) fn verify(&self, address: IpAddr, cookie: &Cookie) -> bool {
        let period = self.get_period();
        ([period, period.wrapping_sub(1)].into_iter())
            .any(|period| self.compute_cookie(address, period).0.ct_eq(&cookie.0).into())
    }

    fn get_period(&self) -> u64 {
        self.start_time.elapsed().as_secs() / PERIOD.as_secs()
    }

    fn compute_cookie(&self, address: IpAddr, period: u64) -> Cookie {
        let address = match address {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        let input = [address.octets(), u128::from(period).to_le_bytes()];
        Cookie(self.hasher.hash(input.as_flattened()).as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cookie_belongs_to_one_address_and_one_node_and_expires() {
        let [address, other_address] = [1, 2].map(|host| IpAddr::from([192, 0, 2, host]));
        let mut cookies = Cookies::new();
        let cookie = cookies.issue(address);
        assert!(cookies.verify(address, &cookie));
        assert!(!cookies.verify(other_address, &cookie));
        assert!(!Cookies::new().verify(address, &cookie));
        cookies.start_time -= PERIOD;
        assert!(cookies.verify(address, &cookie));
        cookies.start_time -= PERIOD;
        assert!(!cookies.verify(address, &cookie));
    }
}

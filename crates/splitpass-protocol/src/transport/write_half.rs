//! A write as two sealed requests, each of which fits a datagram.
//!
//! The plaintext is split, because anyone could replace half of a ciphertext.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{DecodeError, decode, encode};
use crate::message::{Request, WriteRequest};

/// The most bytes in a half. Its packet then fits a batch on a relay's link, even with a priority proof.
pub const MAX_WRITE_HALF_BYTES: usize = 900;

/// Half of an encoded [`WriteRequest`]. The halves have consecutive counters on one channel.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WriteHalf {
    /// Gets no reply, unless it is refused.
    First(Vec<u8>),
    /// Gets the write's reply, if the first half arrives within 4 s before or after it.
    Second(Vec<u8>),
}

impl WriteHalf {
    /// Returns the two requests in the order of their counters, or `None` if a half would exceed
    /// [`MAX_WRITE_HALF_BYTES`].
    pub fn split(request: &WriteRequest) -> Option<[Request; 2]> {
        let mut first_bytes = encode(request);
        let second_bytes = first_bytes.split_off(first_bytes.len() / 2);
        (second_bytes.len() <= MAX_WRITE_HALF_BYTES)
            .then(|| [Self::First(first_bytes), Self::Second(second_bytes)].map(Request::WriteHalf))
    }

    /// Reverses [`Self::split`].
    pub fn join(first_bytes: &[u8], second_bytes: &[u8]) -> Result<WriteRequest, DecodeError> {
        decode(&[first_bytes, second_bytes].concat())
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;
    use splitpass_crypto::SealingKey;
    use splitpass_fixtures::generate_value;

    use super::*;
    use crate::transport::link::{BATCH_CAPACITY_BYTES, ForwardedPacket, measure_packet};
    use crate::transport::{ClientChannel, RequestBody, RequestPacket};
    use crate::{ClusterId, NodeId, OperatorIndex};

    #[test]
    fn every_write_splits_and_joins() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        for _ in 0..1000 {
            let request: WriteRequest = generate_value(rng);
            let Some([Request::WriteHalf(first_half), Request::WriteHalf(second_half)]) =
                WriteHalf::split(&request)
            else {
                panic!("the write has {} bytes", encode(&request).len());
            };
            let (WriteHalf::First(first_bytes), WriteHalf::Second(second_bytes)) =
                (first_half, second_half)
            else {
                panic!("the halves are in the wrong order");
            };
            assert_eq!(WriteHalf::join(&first_bytes, &second_bytes), Ok(request));
        }
    }

    #[test]
    fn largest_half_fits_a_batch_on_a_link() {
        let (rng, operator) = (&mut ChaCha8Rng::seed_from_u64(0), OperatorIndex::ALL[0]);
        let recipient = (operator, 0, SealingKey::from_seed(&[2; 32]).get_public_key());
        let mut channel =
            ClientChannel::open_all(&ClusterId([1; 32]), &[recipient], rng).remove(0).unwrap();
        let request = Request::WriteHalf(WriteHalf::Second(vec![0; MAX_WRITE_HALF_BYTES]));
        let packet = RequestPacket {
            operator,
            node: NodeId(1),
            cookie: Some(generate_value(rng)),
            priority: Some(generate_value(rng)),
            body: RequestBody::Sealed(channel.seal_request(NodeId(1), 0, &encode(&request))),
        };
        let forwarded = ForwardedPacket { source: Some(Ipv6Addr::LOCALHOST.into()), packet };
        assert!(measure_packet(&forwarded) <= BATCH_CAPACITY_BYTES);
    }
}

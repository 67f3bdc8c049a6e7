//! The source addresses that listed proxies report.

use std::io;
use std::net::{IpAddr, SocketAddr};

use http::HeaderMap;
use ipnet::IpNet;
use ppp::v2::{Addresses, Command, Header, ParseError};
use tokio::io::{AsyncRead, AsyncReadExt};

use splitpass_node::admission::contains_address;

/// The fixed part of a PROXY header, which ends with the length of the rest.
const FIXED_HEADER_BYTES: usize = 16;
/// Leaves room for the extensions that load balancers add.
const MAX_EXTENSION_BYTES: usize = 2048;

/// Reads a version 2 PROXY header and nothing after it. Returns `None` for the proxy's own
/// connection, such as a health check.
pub(crate) async fn read_proxy_header(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<Option<IpAddr>> {
    let mut bytes = vec![0; FIXED_HEADER_BYTES];
    stream.read_exact(&mut bytes).await?;
    if let Err(ParseError::Partial(_, length @ ..=MAX_EXTENSION_BYTES)) = Header::try_from(&*bytes)
    {
        bytes.resize(FIXED_HEADER_BYTES + length, 0);
        stream.read_exact(&mut bytes[FIXED_HEADER_BYTES..]).await?;
    }
    let header = Header::try_from(&*bytes).map_err(io::Error::other)?;
    Ok(match (header.command, header.addresses) {
        (Command::Proxy, Addresses::IPv4(pair)) => Some(pair.source_address.into()),
        (Command::Proxy, Addresses::IPv6(pair)) => Some(pair.source_address.to_canonical()),
        _ => None,
    })
}

/// Returns the source of a request with `headers` that arrived from `address`.
///
/// A client can write anything at the start of `X-Forwarded-For`, so the source is the last entry
/// that is not itself a trusted proxy.
pub fn identify_source(
    trusted_proxies: &[IpNet],
    mut address: IpAddr,
    headers: &HeaderMap,
) -> IpAddr {
    let values = headers.get_all("x-forwarded-for").into_iter();
    let mut entries = values.flat_map(|value| value.as_bytes().split(|byte| *byte == b',')).rev();
    while contains_address(trusted_proxies, address)
        && let Some(forwarded_address) = entries.next().and_then(parse_address)
    {
        address = forwarded_address;
    }
    address
}

fn parse_address(entry: &[u8]) -> Option<IpAddr> {
    let entry = str::from_utf8(entry.trim_ascii()).ok()?;
    let address = entry.parse().or_else(|_| entry.parse().map(|it: SocketAddr| it.ip()));
    address.ok().map(|address| address.to_canonical())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn believes_only_entries_that_a_trusted_proxy_added() {
        let trusted_proxies = ["10.0.0.0/8".parse().unwrap()];
        for (address, values, expected_address) in [
            ("192.0.2.1", &["192.0.2.9"][..], "192.0.2.1"),
            ("10.0.0.1", &["192.0.2.9, 192.0.2.2"], "192.0.2.2"),
            ("10.0.0.1", &["192.0.2.9,[2001:db8::1]:80", "10.0.0.2"], "2001:db8::1"),
            ("10.0.0.1", &["192.0.2.9, unknown"], "10.0.0.1"),
        ] {
            let mut headers = HeaderMap::new();
            for value in values {
                headers.append("x-forwarded-for", value.parse().unwrap());
            }
            let source = identify_source(&trusted_proxies, address.parse().unwrap(), &headers);
            assert_eq!(source.to_string(), expected_address, "{values:?}");
        }
    }

    #[tokio::test]
    async fn reads_exactly_one_proxy_header() {
        let build_header = |command: u8, length: u16| {
            let fixed_part = [ppp::v2::PROTOCOL_PREFIX, &[command, 0x11], &length.to_be_bytes()];
            [&fixed_part.concat()[..], &[192, 0, 2, 1, 10, 0, 0, 1, 0, 1, 1, 187], b"rest"].concat()
        };
        for (command, expected_address) in [(0x21, Some([192, 0, 2, 1].into())), (0x20, None)] {
            let stream = &mut &build_header(command, 12)[..];
            assert_eq!(read_proxy_header(stream).await.unwrap(), expected_address);
            assert_eq!(*stream, b"rest");
        }
        let oversized = [build_header(0x21, 4000), vec![0; 4000]].concat();
        for bytes in [oversized, build_header(0x21, 4), b"POST /v2/packet HTTP/1.1".to_vec()] {
            assert!(read_proxy_header(&mut &bytes[..]).await.is_err());
        }
    }
}

//! Entry points for fuzzing the private parsers. Each panics if it finds a bug.

use futures::FutureExt;
use http::{HeaderMap, HeaderValue};

use crate::https::proxy::{identify_source, read_proxy_header};
use crate::peer::frame::FrameReader;

/// Reads a PROXY header. A valid one must be the same without the bytes after it.
pub fn read_proxy_protocol(bytes: &[u8]) {
    let read = |stream: &mut &[u8]| read_proxy_header(stream).now_or_never()?.ok();
    let mut rest = bytes;
    if let Some(address) = read(&mut rest) {
        assert_eq!(read(&mut &bytes[..bytes.len() - rest.len()]), Some(address));
    }
}

/// Takes `bytes` for a client's `X-Forwarded-For`, which must not hide the entry that a proxy adds.
pub fn read_forwarded_addresses(bytes: &[u8]) {
    let trusted_proxies = ["10.0.0.0/8".parse().expect("the network is valid")];
    let identify = |value: &[u8]| {
        let value = HeaderValue::from_bytes(value).ok()?;
        let headers = HeaderMap::from_iter([("x-forwarded-for".parse().ok()?, value)]);
        Some(identify_source(&trusted_proxies, [10, 0, 0, 1].into(), &headers))
    };
    if identify(bytes).is_some() {
        assert_eq!(identify(&[bytes, b", 192.0.2.1"].concat()), Some([192, 0, 2, 1].into()));
    }
}

/// Reads peer frames until the first error.
pub fn read_frames(bytes: &[u8]) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    runtime.expect("the runtime starts").block_on(async {
        let (mut reader, mut payload_bytes) = (FrameReader::new(bytes), 0);
        while let Ok(frame) = reader.read_frame().await {
            payload_bytes += frame.payload.len();
            assert!(payload_bytes < bytes.len());
        }
    });
}

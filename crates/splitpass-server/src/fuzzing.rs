//! Entry points for fuzzing the private parsers. Each panics if it finds a bug.

use splitpass_protocol::message::MAX_REQUEST_BYTES;

use crate::https::request::{Headers, MAX_HEAD_BYTES, parse_head};
use crate::peer::frame::FrameReader;

/// Parses an HTTP request head. A complete one must be the same without the bytes after it.
pub fn read_head(bytes: &[u8]) {
    let mut headers = Headers::new();
    let result = parse_head(bytes, &mut headers);
    headers.iter_forwarded_addresses().for_each(drop);
    if let Ok(Some(head)) = result {
        assert!(head.head_length <= MAX_HEAD_BYTES && head.body_length <= MAX_REQUEST_BYTES);
        let reparsed = parse_head(&bytes[..head.head_length], &mut Headers::new());
        assert_eq!(reparsed.ok().flatten(), Some(head));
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

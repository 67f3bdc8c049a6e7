//! Frames: kind (1 byte), call identifier (8), payload length (4), payload. Integers are big-endian.

use std::io;
use std::time::Duration;

use splitpass_node::MAX_PEER_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::sync::mpsc;
use tokio::time::timeout;

/// Each side sends a frame at least this often.
pub(crate) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection that delivers no byte for this long is closed, so that TCP's retransmission backoff
/// does not outlast a partition and a paused peer holds no memory.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// A peer that takes longer to read one frame is disconnected, which frees its queued frames.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const BUFFER_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = 13;

pub(crate) struct Frame {
    pub(crate) kind: FrameKind,
    pub(crate) call_id: u64,
    pub(crate) payload: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    Keepalive,
    /// Holds a `PeerRequest`.
    Request,
    /// Holds an `AdminRequest`.
    AdminRequest,
    /// The caller no longer wants the request served.
    Cancel,
    Response,
}

pub(crate) struct FrameReader<R>(BufReader<R>);

impl Frame {
    pub(crate) fn new_empty(kind: FrameKind, call_id: u64) -> Self {
        Self { kind, call_id, payload: Vec::new() }
    }

    pub(crate) fn encode_header(&self) -> [u8; HEADER_BYTES] {
        let (mut header, length) = ([self.kind as u8; _], self.payload.len().try_into());
        header[1..9].copy_from_slice(&self.call_id.to_be_bytes());
        header[9..].copy_from_slice(&length.unwrap_or(u32::MAX).to_be_bytes());
        header
    }
}

impl FrameKind {
    const ALL: [Self; 5] =
        [Self::Keepalive, Self::Request, Self::AdminRequest, Self::Cancel, Self::Response];
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub(crate) fn new(reader: R) -> Self {
        Self(BufReader::with_capacity(BUFFER_BYTES, reader))
    }

    pub(crate) async fn read_frame(&mut self) -> io::Result<Frame> {
        let (kind, call_id, length) = self.read_header().await?;
        Ok(Frame { kind, call_id, payload: self.read_payload(length).await? })
    }

    /// Returns the kind, the call identifier and the payload length.
    pub(super) async fn read_header(&mut self) -> io::Result<(FrameKind, u64, usize)> {
        let mut header = [0; HEADER_BYTES];
        self.fill_buffer(&mut header).await?;
        let [kind, call_id @ .., a, b, c, d] = header;
        let length = u32::from_be_bytes([a, b, c, d]) as usize;
        let kind = *(FrameKind::ALL.get(usize::from(kind)))
            .ok_or_else(|| io::Error::other(format!("unknown frame kind {kind}")))?;
        check_length(length)?;
        Ok((kind, u64::from_be_bytes(call_id), length))
    }

    pub(super) async fn read_payload(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut payload = vec![0; length];
        self.fill_buffer(&mut payload).await?;
        Ok(payload)
    }

    async fn fill_buffer(&mut self, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            match timeout(SILENCE_TIMEOUT, self.0.read(buffer)).await {
                Ok(Ok(0)) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(result) => buffer = &mut buffer[result?..],
                Err(_) => {
                    let reason = format!("the peer sent nothing for {SILENCE_TIMEOUT:?}");
                    return Err(io::Error::new(io::ErrorKind::TimedOut, reason));
                }
            }
        }
        Ok(())
    }
}

pub(crate) fn check_length(length: usize) -> io::Result<()> {
    if length > MAX_PEER_MESSAGE_BYTES {
        let reason = format!("a message of {length} bytes exceeds {MAX_PEER_MESSAGE_BYTES}");
        return Err(io::Error::other(reason));
    }
    Ok(())
}

/// Writes the frame that `prepare` makes of each item in `queue`, and keepalives in between.
///
/// Items that are queued together share a system call. Returns when `queue` is closed.
pub(crate) async fn write_frames<Item>(
    writer: impl AsyncWrite + Unpin,
    queue: &mut mpsc::Receiver<Item>,
    mut prepare: impl FnMut(Item) -> Option<Frame>,
) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(BUFFER_BYTES, writer);
    let mut keepalive_timer = tokio::time::interval(KEEPALIVE_INTERVAL);
    keepalive_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let frame = tokio::select! {
            biased;
            _ = keepalive_timer.tick() => Some(Frame::new_empty(FrameKind::Keepalive, 0)),
            item = queue.recv() => match item {
                Some(item) => prepare(item),
                None => return Ok(()),
            },
        };
        let write = async {
            if let Some(frame) = frame {
                writer.write_all(&frame.encode_header()).await?;
                writer.write_all(&frame.payload).await?;
            }
            if queue.is_empty() {
                writer.flush().await?;
            }
            io::Result::Ok(())
        };
        timeout(WRITE_TIMEOUT, write).await??;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read_error(bytes: &[u8]) -> String {
        FrameReader::new(bytes).read_frame().await.err().unwrap().to_string()
    }

    #[tokio::test]
    async fn frames_have_a_fixed_encoding() {
        let (sender, mut queue) = mpsc::channel(1);
        let frame = Frame { kind: FrameKind::Response, call_id: 258, payload: vec![7, 8] };
        sender.try_send(frame).ok().unwrap();
        drop(sender);
        let mut bytes = Vec::new();
        write_frames(&mut bytes, &mut queue, Some).await.unwrap();
        let expected_bytes = [4, 0, 0, 0, 0, 0, 0, 1, 2, 0, 0, 0, 2, 7, 8];
        assert!(bytes.ends_with(&expected_bytes), "{bytes:?}");

        let frame = FrameReader::new(&expected_bytes[..]).read_frame().await.unwrap();
        assert_eq!((frame.kind, frame.call_id), (FrameKind::Response, 258));
        assert_eq!(frame.payload, [7, 8]);
    }

    #[tokio::test(start_paused = true)]
    async fn gives_up_on_a_peer_that_does_not_read() {
        let ((writer, _unread), (_sender, mut queue)) = (tokio::io::duplex(64), mpsc::channel(1));
        let error = write_frames(writer, &mut queue, Some).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn refuses_unknown_oversized_and_truncated_frames() {
        assert!(read_error(&[9; 13]).await.contains("unknown frame kind 9"));
        assert!(read_error(&[1; 13]).await.contains("exceeds"));
        assert!(read_error(&[1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 7]).await.contains("end of"));
    }
}

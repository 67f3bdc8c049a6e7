//! The head of an HTTP/1.1 request.
//!
//! Only `Content-Length` frames a body, and every error ends the connection, so a proxy and the
//! node cannot disagree about where a request ends.

use std::net::{IpAddr, SocketAddr};

use http::StatusCode;
use httparse::{Header, Status};
use splitpass_protocol::message::{MAX_REQUEST_BYTES, REQUEST_PATH};

pub(crate) const MAX_HEAD_BYTES: usize = 16 << 10;
const MAX_HEADER_COUNT: usize = 64;

/// What the node needs of a valid head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Head {
    pub(crate) head_length: usize,
    pub(crate) body_length: usize,
    pub(crate) is_preflight: bool,
    /// The client does not keep the connection alive.
    pub(crate) is_last: bool,
}

/// Why the bytes on a connection are not a request.
#[derive(Debug)]
pub(crate) struct HttpError {
    pub(crate) status: StatusCode,
    pub(crate) reason: String,
}

/// The headers that were parsed, even if the head is incomplete or invalid.
pub(crate) struct Headers<'a>([Header<'a>; MAX_HEADER_COUNT]);

/// Parses the start of `bytes`. The result is `None` if the head is incomplete.
pub(crate) fn parse_head<'a>(
    bytes: &'a [u8],
    headers: &mut Headers<'a>,
) -> Result<Option<Head>, HttpError> {
    let mut request = httparse::Request::new(&mut headers.0);
    let head_length = match request.parse(&bytes[..bytes.len().min(MAX_HEAD_BYTES)]) {
        Ok(Status::Complete(length)) => length,
        Ok(Status::Partial) if bytes.len() < MAX_HEAD_BYTES => return Ok(None),
        Ok(Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
            let reason =
                format!("the head exceeds {MAX_HEAD_BYTES} bytes or {MAX_HEADER_COUNT} headers");
            return Err(HttpError::new(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, reason));
        }
        Err(error) => {
            let reason = format!("the request is not HTTP/1.1: {error}");
            return Err(HttpError::new(StatusCode::BAD_REQUEST, reason));
        }
    };
    if request.path != Some(REQUEST_PATH) {
        let reason = format!("the only path is {REQUEST_PATH}");
        return Err(HttpError::new(StatusCode::NOT_FOUND, reason));
    }
    let is_preflight = request.method == Some("OPTIONS");
    if !is_preflight && request.method != Some("POST") {
        return Err(HttpError::new(StatusCode::METHOD_NOT_ALLOWED, "the only method is POST"));
    }
    let is_last = request.version == Some(0)
        || headers.iter_list("connection").any(|option| option.eq_ignore_ascii_case(b"close"));
    Ok(Some(Head { head_length, body_length: headers.parse_body_length()?, is_preflight, is_last }))
}

impl Head {
    pub(crate) fn get_request_length(&self) -> usize {
        self.head_length + self.body_length
    }
}

impl HttpError {
    pub(crate) fn new(status: StatusCode, reason: impl Into<String>) -> Self {
        Self { status, reason: reason.into() }
    }
}

impl<'a> Headers<'a> {
    pub(crate) fn new() -> Self {
        Self([httparse::EMPTY_HEADER; MAX_HEADER_COUNT])
    }

    pub(crate) fn get_origin(&self) -> Option<&'a [u8]> {
        self.iter_values("origin").next()
    }

    /// Iterates over `X-Forwarded-For` from its last entry to the last one that is not an address.
    pub(crate) fn iter_forwarded_addresses(&self) -> impl Iterator<Item = IpAddr> {
        self.iter_list("x-forwarded-for").rev().map_while(|entry| {
            let entry = str::from_utf8(entry).ok()?;
            entry.parse().or_else(|_| entry.parse().map(|address: SocketAddr| address.ip())).ok()
        })
    }

    fn parse_body_length(&self) -> Result<usize, HttpError> {
        if self.iter_values("transfer-encoding").next().is_some() {
            let reason = "Transfer-Encoding is not supported; send Content-Length";
            return Err(HttpError::new(StatusCode::LENGTH_REQUIRED, reason));
        }
        let mut values = self.iter_values("content-length");
        let digits = values.next().unwrap_or(b"0");
        if values.next().is_some() || digits.is_empty() || !digits.iter().all(u8::is_ascii_digit) {
            let reason = "Content-Length is not one decimal number";
            return Err(HttpError::new(StatusCode::BAD_REQUEST, reason));
        }
        let length = str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok());
        length.filter(|length| *length <= MAX_REQUEST_BYTES).ok_or_else(|| {
            let reason = format!("the body exceeds {MAX_REQUEST_BYTES} bytes");
            HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, reason)
        })
    }

    fn iter_values(&self, name: &str) -> impl DoubleEndedIterator<Item = &'a [u8]> {
        let headers = &self.0[..self.0.partition_point(|header| !header.name.is_empty())];
        (headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name)))
            .map(|header| header.value)
    }

    fn iter_list(&self, name: &str) -> impl DoubleEndedIterator<Item = &'a [u8]> {
        self.iter_values(name)
            .flat_map(|value| value.split(|byte| *byte == b','))
            .map(<[u8]>::trim_ascii)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_headers(lines: &str) -> Result<Option<Head>, u16> {
        let text = format!("POST /v1/request HTTP/1.1\r\n{lines}\r\n\r\n");
        parse_head(text.as_bytes(), &mut Headers::new()).map_err(|error| error.status.as_u16())
    }

    #[test]
    fn refuses_every_ambiguous_body_length() {
        let head = parse_headers("CONTENT-LENGTH:  12 \r\nConnection: x, Close").unwrap().unwrap();
        assert_eq!((head.body_length, head.is_last), (12, true));
        for (lines, expected_status) in [
            ("Content-Length: 1\r\nContent-Length: 1", 400),
            ("Content-Length: 1, 1", 400),
            ("Content-Length: +1", 400),
            ("Content-Length:", 400),
            ("Content-Length : 1", 400),
            ("A: b\r\n Content-Length: 1", 400),
            ("Content-Length: 4097", 413),
            ("Content-Length: 18446744073709551617", 413),
            ("Content-Length: 1\r\nTransfer-Encoding: chunked", 411),
        ] {
            assert_eq!(parse_headers(lines), Err(expected_status), "{lines}");
        }
    }

    #[test]
    fn lists_forwarded_addresses_from_the_last() {
        let text = "POST / HTTP/1.1\r\nX-Forwarded-For: 192.0.2.1, unknown, [2001:db8::1]:80\r\n\
                    X-Forwarded-For: 192.0.2.2\r\n";
        let mut headers = Headers::new();
        assert_eq!(parse_head(text.as_bytes(), &mut headers).unwrap(), None);
        let addresses = headers.iter_forwarded_addresses().map(|address| address.to_string());
        assert_eq!(addresses.collect::<Vec<_>>(), ["192.0.2.2", "2001:db8::1"]);
    }
}

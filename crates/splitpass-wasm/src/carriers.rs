//! [`Carriers`] over the JavaScript host's HTTP client and, in Node.js, its UDP sockets.

use std::rc::Rc;

use js_sys::{Promise, Uint8Array};
use splitpass_client_core::{CarrierError, Carriers, PlatformFuture};
use splitpass_protocol::message::MAX_REPLY_BYTES;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;

use crate::platform::{Host, Task, describe_exception, run_task};

// `sdk/src/host.ts` defines and documents these interfaces.
#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(method)]
    fn post(
        this: &Host,
        url: &str,
        body: Uint8Array,
        max_reply_bytes: usize,
        protocol: Option<&str>,
    ) -> Task;
    #[wasm_bindgen(method, js_name = isReceiving)]
    fn is_receiving(this: &Host) -> bool;
    #[wasm_bindgen(method, js_name = openSocket)]
    fn open_socket(this: &Host) -> Option<DatagramSocket>;

    type DatagramSocket;
    #[wasm_bindgen(method)]
    fn send(this: &DatagramSocket, address: &str, datagram: Uint8Array);
    #[wasm_bindgen(method, js_name = takeDatagram)]
    fn take_datagram(this: &DatagramSocket) -> Option<Vec<u8>>;
    #[wasm_bindgen(method, js_name = waitForDatagram)]
    fn wait_for_datagram(this: &DatagramSocket) -> Promise;
    #[wasm_bindgen(method)]
    fn close(this: &DatagramSocket);
}

/// One operation's access to the network.
pub struct WebCarriers {
    host: Host,
    socket: Option<Rc<CloseOnDrop>>,
}

struct CloseOnDrop(DatagramSocket);

impl WebCarriers {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), socket: host.open_socket().map(CloseOnDrop).map(Rc::new) }
    }
}

impl Carriers for WebCarriers {
    fn has_datagrams(&self) -> bool {
        self.socket.is_some()
    }

    fn send_datagram(&self, address: &str, datagram: &[u8]) {
        if let Some(socket) = &self.socket {
            socket.0.send(address, datagram.into());
        }
    }

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        let socket = self.socket.clone();
        Box::pin(async move {
            let Some(socket) = socket else { return std::future::pending().await };
            loop {
                if let Some(datagram) = socket.0.take_datagram() {
                    return datagram;
                }
                drop(JsFuture::from(socket.0.wait_for_datagram()).await);
            }
        })
    }

    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        self.post_with_protocol(url, body, None)
    }

    fn post_with_protocol(
        &self,
        url: &str,
        body: Vec<u8>,
        protocol: Option<String>,
    ) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        let task =
            run_task(self.host.post(url, body[..].into(), MAX_REPLY_BYTES, protocol.as_deref()));
        Box::pin(async {
            let reply = task.await.map_err(|error| CarrierError(describe_exception(&error)))?;
            Ok(reply.unchecked_into::<Uint8Array>().to_vec())
        })
    }

    fn is_receiving(&self) -> bool {
        self.host.is_receiving()
    }
}

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

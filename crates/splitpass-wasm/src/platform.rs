//! A [`Platform`] over the JavaScript host's timers, transport and Argon2 workers.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use js_sys::{Promise, Uint8Array};
use splitpass_client_core::{
    Carriers, Client, ClientConfig, PasswordCheck, Platform, PlatformFuture, Storage, StorageError,
    Ticket, TicketSource, Username,
};
use splitpass_crypto::{Argon2Profile, CryptoError, OprfOutput, StretchedOutput};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::{OperatorIndex, Timestamp};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, spawn_local};

use crate::carriers::WebCarriers;
use crate::operation::Cancellation;
use crate::values::read_secret;

// `sdk/src/host.ts` defines and documents these interfaces.
#[wasm_bindgen]
extern "C" {
    /// The services of a browser or of Node.js.
    #[derive(Clone)]
    pub type Host;
    #[wasm_bindgen(method, js_name = isPage)]
    pub fn is_page(this: &Host) -> bool;
    #[wasm_bindgen(method)]
    fn sleep(this: &Host, duration_ms: f64) -> Task;
    #[wasm_bindgen(method, js_name = resumeOperation)]
    fn resume_operation(this: &Host) -> Promise;
    #[wasm_bindgen(method, js_name = reportReply)]
    fn report_reply(this: &Host, operator: u8, duration_ms: f64, error: Option<&str>);
    #[wasm_bindgen(method)]
    fn stretch(this: &Host, bytes: Uint8Array, memory_kib: u32, passes: u32, lanes: u32) -> Task;
    #[wasm_bindgen(method, js_name = loadItem)]
    fn load(this: &Host, key: &str) -> Promise;
    #[wasm_bindgen(method, js_name = saveItem)]
    fn save(this: &Host, key: &str, value: Uint8Array) -> Promise;
    #[wasm_bindgen(method, js_name = removeItem)]
    fn remove(this: &Host, key: &str) -> Promise;
    #[wasm_bindgen(method, js_name = checkPassword)]
    fn check(this: &Host, password: &str, username: &str) -> Promise;

    /// The application's `ticket` function.
    pub type WebTicketSource;
    #[wasm_bindgen(method, js_name = fetchTicket)]
    fn fetch(this: &WebTicketSource) -> Promise;

    pub type Task;
    #[wasm_bindgen(method, getter)]
    fn result(this: &Task) -> Promise;
    #[wasm_bindgen(method)]
    fn cancel(this: &Task);

    #[wasm_bindgen(js_name = String)]
    pub fn describe_exception(error: &JsValue) -> String;
    #[wasm_bindgen(js_namespace = console)]
    fn warn(prefix: &str, message: &str);
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn get_monotonic_ms() -> f64;
    #[wasm_bindgen(js_namespace = crypto, js_name = getRandomValues)]
    fn get_random_values(bytes: &mut [u8]);
}

/// The platform of one client. Clones share their state.
#[derive(Clone)]
pub struct WebPlatform {
    host: Host,
    /// The cancellation state of the operation that is being polled.
    pub current_operation: Rc<RefCell<Option<Rc<Cancellation>>>>,
}

/// Releases the timer, request or queue entry of a task whose future is dropped.
struct CancelOnDrop(Task);

impl WebPlatform {
    pub fn new(host: Host) -> Self {
        Self { host, current_operation: Rc::default() }
    }

    pub fn create_client(&self, cluster: Cluster, config: ClientConfig) -> Client {
        Client::new(Arc::new(cluster), Arc::new(self.clone()), config)
            .with_password_check(Arc::new(self.host.clone()))
    }
}

impl Platform for WebPlatform {
    fn get_monotonic_time(&self) -> Duration {
        Duration::from_micros((get_monotonic_ms() * 1e3) as u64)
    }

    fn get_wall_time(&self) -> Timestamp {
        Timestamp(js_sys::Date::now() as u64)
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        get_random_values(bytes);
    }

    fn sleep(&self, duration: Duration) -> PlatformFuture<()> {
        let task = run_task(self.host.sleep(duration.as_secs_f64() * 1e3));
        Box::pin(async { drop(task.await) })
    }

    fn spawn(&self, task: PlatformFuture<()>) {
        spawn_local(task);
    }

    fn stretch(
        &self,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> PlatformFuture<Result<StretchedOutput, CryptoError>> {
        let Argon2Profile { memory_kib, iterations, parallelism } = profile;
        let input = Uint8Array::from(&oprf_output.expose_secret()[..]);
        let task = run_task(self.host.stretch(input, memory_kib, iterations, parallelism));
        Box::pin(async move {
            let bytes = task.await.map_err(|_| CryptoError::InvalidArgon2Profile(profile))?;
            let bytes: Uint8Array = bytes.unchecked_into();
            let output = StretchedOutput::from_bytes(&read_secret(&bytes));
            bytes.fill(0, 0, bytes.length());
            Ok(output)
        })
    }

    fn open_carriers(&self) -> Box<dyn Carriers> {
        Box::new(WebCarriers::new(&self.host))
    }

    fn wait_for_time_slice(&self) -> PlatformFuture<()> {
        let slice = JsFuture::from(self.host.resume_operation());
        Box::pin(async { drop(slice.await) })
    }

    fn admit_write(&self) -> bool {
        self.current_operation.borrow().as_ref().is_none_or(|cancellation| cancellation.prevent())
    }

    fn admit_result(&self) -> bool {
        self.admit_write()
    }

    fn report_reply(&self, operator: OperatorIndex, duration: Duration, error: Option<&str>) {
        self.host.report_reply(operator.into(), duration.as_secs_f64() * 1e3, error);
    }

    fn create_storage(&self) -> Option<Arc<dyn Storage>> {
        Some(Arc::new(self.host.clone()))
    }
}

impl PasswordCheck for Host {
    fn check_password(
        &self,
        password: &str,
        username: &Username,
    ) -> PlatformFuture<Result<(), String>> {
        let result = JsFuture::from(self.check(password, username.as_str()));
        Box::pin(async {
            let reason = result.await.map_err(|error| {
                format!("passwordPolicy.check failed: {}", describe_exception(&error))
            })?;
            if reason.is_falsy() { Ok(()) } else { Err(describe_exception(&reason)) }
        })
    }
}

impl Storage for Host {
    fn load_item(&self, key: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
        wait_for_storage(self.load(key), |value| value.dyn_ref().map(Uint8Array::to_vec))
    }

    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
        wait_for_storage(self.save(key, value[..].into()), drop)
    }

    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>> {
        wait_for_storage(self.remove(key), drop)
    }

    fn report_warning(&self, message: &str) {
        warn("splitpass:", message);
    }
}

impl TicketSource for WebTicketSource {
    fn fetch_ticket(&self) -> PlatformFuture<Result<Ticket, String>> {
        let result = JsFuture::from(self.fetch());
        Box::pin(async {
            let text = result.await.map_err(|error| describe_exception(&error))?;
            Ticket::parse(&text.as_string().unwrap_or_default()).map_err(|error| error.to_string())
        })
    }
}

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

fn wait_for_storage<T: 'static>(
    promise: Promise,
    convert: fn(JsValue) -> T,
) -> PlatformFuture<Result<T, StorageError>> {
    let result = JsFuture::from(promise);
    Box::pin(async move {
        result.await.map(convert).map_err(|error| StorageError(describe_exception(&error)))
    })
}

pub fn run_task(task: Task) -> impl Future<Output = Result<JsValue, JsValue>> {
    let (result, guard) = (JsFuture::from(task.result()), CancelOnDrop(task));
    async move {
        let _guard = guard;
        result.await
    }
}

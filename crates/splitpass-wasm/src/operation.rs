//! A running client operation: its result and its cancellation.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use js_sys::Promise;
use splitpass_client_core::Platform;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::future_to_promise;

use crate::platform::WebPlatform;
use crate::values::{Error, build_object};

/// How long a cancelled operation continues, without writing. A correct password whose handshake
/// was dropped halfway would count against the guess limit.
const CANCELLATION_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// A registration, login, change, reset or deletion that has started.
#[wasm_bindgen]
pub struct Operation {
    outcome: Promise,
    cancellation: Rc<Cancellation>,
}

/// Ensures that an operation is either cancelled or has its effects, never both.
pub struct Cancellation {
    /// `None` once the operation is cancelled.
    sender: RefCell<Option<oneshot::Sender<()>>>,
    is_prevented: Cell<bool>,
}

#[wasm_bindgen]
impl Operation {
    /// Resolves to `{value}` or `{error}`, unless it was cancelled.
    #[wasm_bindgen(getter)]
    pub fn outcome(&self) -> Promise {
        self.outcome.clone()
    }

    /// Returns `false`, and has no effect, after [`Cancellation::prevent`].
    pub fn cancel(&self) -> bool {
        let is_cancellable = !self.cancellation.is_prevented.get();
        self.cancellation.sender.borrow_mut().take_if(|_| is_cancellable);
        is_cancellable
    }
}

impl Operation {
    /// Starts `operation`.
    pub fn start(
        platform: &WebPlatform,
        operation: impl Future<Output = Result<JsValue, Error>> + 'static,
    ) -> Self {
        let (sender, receiver) = oneshot::channel();
        let sender = RefCell::new(Some(sender));
        let cancellation = Rc::new(Cancellation { sender, is_prevented: Cell::new(false) });
        let operation = operation.map(|result| match result {
            Ok(value) => build_object(&[("value", value)]),
            Err(error) => build_object(&[("error", error.into())]),
        });
        let outcome =
            drive(operation.boxed_local(), platform.clone(), cancellation.clone(), receiver);
        Self { outcome: future_to_promise(outcome.map(Ok)), cancellation }
    }
}

impl Cancellation {
    /// Makes the operation uncancellable, before a write or the removal of a code's backup. Returns
    /// `false` if it is already cancelled.
    pub fn prevent(&self) -> bool {
        self.is_prevented.set(self.sender.borrow().is_some());
        self.is_prevented.get()
    }
}

/// Polls `operation` as the platform's current operation, until its end or that of the grace period.
async fn drive(
    mut operation: futures::future::LocalBoxFuture<'static, JsValue>,
    platform: WebPlatform,
    cancellation: Rc<Cancellation>,
    cancelled: oneshot::Receiver<()>,
) -> JsValue {
    let mut grace_period = pin!(cancelled.then(|_| platform.sleep(CANCELLATION_GRACE_PERIOD)));
    poll_fn(|context| {
        if grace_period.as_mut().poll(context).is_ready() {
            return Poll::Ready(JsValue::UNDEFINED);
        }
        platform.current_operation.replace(Some(Rc::clone(&cancellation)));
        let poll = operation.poll_unpin(context);
        platform.current_operation.replace(None);
        poll
    })
    .await
}

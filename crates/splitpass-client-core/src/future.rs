//! The bounds of futures and tasks, which differ on wasm32.

pub(super) use target::Task;
pub use target::{PlatformFuture, ThreadSafe};

#[cfg(not(target_arch = "wasm32"))]
mod target {
    /// A boxed future, which is `Send` except on wasm32.
    pub type PlatformFuture<T> = futures::future::BoxFuture<'static, T>;
    /// `Send + Sync`, except on wasm32.
    pub trait ThreadSafe: Send + Sync {}
    impl<T: Send + Sync> ThreadSafe for T {}
    /// A future that can be boxed as a [`PlatformFuture`].
    pub trait Task: Future<Output = ()> + Send + 'static {}
    impl<T: Future<Output = ()> + Send + 'static> Task for T {}
}

#[cfg(target_arch = "wasm32")]
mod target {
    /// A boxed future, which is `Send` except on wasm32.
    pub type PlatformFuture<T> = futures::future::LocalBoxFuture<'static, T>;
    /// `Send + Sync`, except on wasm32.
    pub trait ThreadSafe {}
    impl<T> ThreadSafe for T {}
    /// A future that can be boxed as a [`PlatformFuture`].
    pub trait Task: Future<Output = ()> + 'static {}
    impl<T: Future<Output = ()> + 'static> Task for T {}
}

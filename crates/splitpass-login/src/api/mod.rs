//! The page's API, and the pages of an account.

use std::sync::Arc;

use axum::Router;

use crate::service::Service;

pub fn create_router() -> Router<Arc<Service>> {
    Router::new()
}

//! What `apps/login/test` cannot reach or order from outside the program.

mod cleanup;
mod failover;
mod logins;
mod races;
mod support;

//! The rules of OAuth 2.0 and OpenID Connect. Nothing here reads a clock, a file or a socket.

pub mod apis;
pub mod authentication;
pub mod authorization;
pub mod claims;
pub mod clients;
pub mod discovery;
pub mod dpop;
pub mod error;
pub mod jws;
pub mod keys;
mod levels;
pub mod logout;
pub mod parameters;
pub mod permissions;
pub mod scopes;
pub mod tokens;

#[cfg(test)]
mod tests;

pub const AUTHORIZATION_PATH: &str = "/oidc/authorize";
pub const INTROSPECTION_PATH: &str = "/oidc/introspect";
pub const JWKS_PATH: &str = "/oidc/jwks";
pub const LOGOUT_PATH: &str = "/oidc/logout";
pub const METADATA_PATHS: [&str; 2] =
    ["/.well-known/openid-configuration", "/.well-known/oauth-authorization-server"];
pub const REVOCATION_PATH: &str = "/oidc/revoke";
pub const TOKEN_PATH: &str = "/oidc/token";
pub const USERINFO_PATH: &str = "/oidc/userinfo";

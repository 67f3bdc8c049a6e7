//! The client's side of logins and writes.

//! E-mail. A message is stored before its request is confirmed, and any instance sends it.

mod mailer;
mod outbox;
mod smtp;
mod smtp_url;

pub use self::mailer::Mailer;
pub use self::outbox::{
    Content, Lease, LinkRequest, MailKind, Message, add_address_message, add_link_request,
    add_notice, find_language, lease_messages,
};
pub use self::smtp::Failure;

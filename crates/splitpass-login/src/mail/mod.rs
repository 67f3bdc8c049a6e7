//! E-mail. A message is stored before its request is confirmed, and any instance sends it.

mod delivery;
mod outbox;
mod smtp;
mod smtp_url;
mod templates;

pub use self::delivery::{Mailer, deliver_messages};
pub use self::outbox::{
    LinkRequest, MailKind, add_address_message, add_link_request, add_notice, find_language,
};
pub use self::templates::Template;

//! The background job that turns the outbox's rows into e-mail.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use futures::StreamExt as _;
use futures::stream::FuturesUnordered;

use crate::accounts::links::{self, LINK_LIFETIME_MS, Link, LinkPurpose};
use crate::accounts::{Account, EventOrigin};
use crate::branding::Template;
use crate::event_types::EventType;
use crate::log::log_error;
use crate::mail::{Content, Failure, Lease, LinkRequest, MailKind, Message, lease_messages};
use crate::service::Service;
use crate::time::get_time_ms;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A retry waits for a tenth of the message's age, and at least this long.
const MIN_RETRY_DELAY_MS: i64 = 1000;
/// How long a message without a link is retried.
const NOTICE_LIFETIME_MS: i64 = 86_400_000;

/// Sends due messages until the service stops, and then waits for the running attempts.
pub async fn deliver_messages(service: &Service) {
    let (state, mut attempts) = (&service.accounts, FuturesUnordered::new());
    while !service.shutdown.is_cancelled() {
        let free_count = service.mailer.client.get_connection_limit() - attempts.len();
        if free_count > 0 {
            // An attempt may hold the connection that the query waits for, so both must be polled.
            let mut leasing = std::pin::pin!(lease_messages(&service.database, free_count));
            let result = loop {
                tokio::select! {
                    result = &mut leasing => break result,
                    Some(()) = attempts.next() => state.store.outbox_signal.notify_one(),
                }
            };
            match result {
                Ok(leases) => {
                    attempts.extend(leases.into_iter().map(|it| run_attempt(service, it)))
                }
                Err(error) => log_error("cannot read the outbox", &error.into()),
            }
        }
        tokio::select! {
            Some(()) = attempts.next() => {}
            () = state.store.outbox_signal.notified() => {}
            () = tokio::time::sleep(POLL_INTERVAL) => service.mailer.client.close_idle_connections(),
            () = service.shutdown.cancelled() => {}
        }
    }
    attempts.count().await;
}

async fn run_attempt(service: &Service, lease: Lease) {
    if let Err(error) = deliver_message(service, &lease).await {
        service.mailer.counter.increment("deferred");
        log_error("cannot send a message yet", &error);
        let delay_ms = MIN_RETRY_DELAY_MS.max((get_time_ms() - lease.request_time) / 10);
        if let Err(error) = lease.postpone(&service.database, delay_ms).await {
            log_error("cannot update the outbox", &error.into());
        }
    }
}

/// Fails if the message needs another attempt.
async fn deliver_message(service: &Service, lease: &Lease) -> anyhow::Result<()> {
    let (config, database, mailer) = (&service.config, &service.database, &service.mailer);
    let token = service.accounts.store.derive_link_token(&lease.id);
    let content = serde_json::from_str(&lease.content).ok().context("the message is malformed")?;
    let message = match content {
        Content::Request(request) => compose_message(service, lease, &token, request).await?,
        Content::Composed(Some(Message { retry_path: Some(_), .. }))
            if !links::renew_link(database, &token).await? =>
        {
            None
        }
        Content::Composed(message) => message,
    };
    if let Some(Message { to, template, retry_path, language }) = message {
        // The link may be opened in a browser with other preferences.
        let tag = language.as_deref().filter(|tag| *tag != config.languages.get_default());
        let query = tag.map(|tag| format!("?ui_locales={tag}")).unwrap_or_default();
        // A fragment reaches no server log and no Referer header.
        let url = retry_path.map(|path| format!("{}/link{query}#{token}{path}", config.origin));
        let mail = service.branding.render_mail(template, tag, url.as_deref())?;
        let result = mailer.send(&to, mail).await;
        let outcome = if result.is_ok() { "sent" } else { "lost" };
        if let Err(Failure { error, is_permanent }) = result {
            let lifetime_ms = if url.is_some() { LINK_LIFETIME_MS } else { NOTICE_LIFETIME_MS };
            if !is_permanent && get_time_ms() < lease.request_time + lifetime_ms {
                return Err(error);
            }
            log_error("cannot send a message", &error);
            // A link that nobody has must not count against the address's quota.
            links::delete_link(database, &token).await?;
        }
        mailer.counter.increment(outcome);
    }
    Ok(lease.delete(database).await?)
}

/// Replaces a request with its message and stores its link. Every address takes the same work.
async fn compose_message(
    service: &Service,
    lease: &Lease,
    token: &str,
    LinkRequest { kind, email, return_path, source, client_id, language }: LinkRequest,
) -> anyhow::Result<Option<Message>> {
    let store = &service.accounts.store;
    let mut transaction = store.begin(EventOrigin { source, client_id }).await?;
    let (account, _) = store.look_up(&transaction, &email).await?;
    let template = match (kind, &account) {
        (MailKind::SignUp, Some(account)) if account.is_registered() => Template::AlreadyRegistered,
        (MailKind::SignUp, _) => Template::SignUp,
        // Without a message, the sender's load would show the difference.
        (_, None) => Template::NoAccount,
        (MailKind::Login, Some(Account { subject: Some(_), .. })) => Template::Login,
        // Before a first login, the cluster may not have a password for it.
        _ => Template::ForgotPassword,
    };
    let (purpose, event) = match template {
        Template::Login => (LinkPurpose::Login, EventType::LoginLinkRequested),
        _ => (LinkPurpose::Password, EventType::PasswordLinkRequested),
    };
    let retry_path = Some(match kind {
        MailKind::Login => return_path.as_str().to_owned(),
        _ => return_path.format_page_path(kind.into()),
    });
    let link = Link {
        purpose,
        email: email.clone(),
        epoch: account.as_ref().map_or(0, |account| account.link_epoch),
        account_id: account.map(|account| account.id),
        session_epoch: None,
        return_path,
        is_claimed: false,
    };
    let has_link = links::create_link(&transaction, token, &link).await?;
    let message = has_link.then_some(Message { to: email, template, retry_path, language });
    let is_replaced = lease.replace_content(&transaction, message.as_ref()).await?;
    ensure!(is_replaced, "another instance has composed the message");
    transaction.add_event(link.account_id.as_deref().filter(|_| has_link), event);
    transaction.commit().await?;
    Ok(message)
}

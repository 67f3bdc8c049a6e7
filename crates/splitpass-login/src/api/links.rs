//! The requests for a link, and those of its page.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Value, json};
use splitpass_client::Action;

use super::request::{Empty, LinkText, Reply, ServiceState, parse_recipient};
use crate::accounts::Account;
use crate::accounts::links::{self, LinkPurpose};
use crate::accounts::reset_cap::estimate_cap_delay_minutes;
use crate::http::{Body, Browser};
use crate::mail::{LinkRequest, MailKind, add_link_request};
use crate::pages::ReturnPath;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct MailRequest {
    kind: MailKind,
    email: String,
    #[serde(default)]
    return_path: Value,
}

#[derive(Deserialize)]
pub(super) struct LinkBody {
    link: LinkText,
}

pub(super) async fn request_mail(
    State(service): ServiceState,
    browser: Browser,
    Body(MailRequest { kind, email, return_path }): Body<MailRequest>,
) -> Reply {
    let (email, source) = (parse_recipient(&email)?, browser.source.to_string());
    let mut transaction = service.accounts.store.begin(&browser).await?;
    let request = LinkRequest {
        kind,
        email,
        return_path: ReturnPath::from(return_path),
        source,
        client_id: browser.client_id,
        language: Some(browser.language),
    };
    add_link_request(&mut transaction, request).await?;
    transaction.commit().await?;
    Ok(Json(Empty {}))
}

pub(super) async fn inspect_link(
    State(service): ServiceState,
    browser: Browser,
    Body(body): Body<LinkBody>,
) -> Reply<Value> {
    let (state, database) = (&service.accounts, &service.database);
    let (link, account) =
        links::inspect_link(&state.store, database, &browser, body.link.get_token()).await?;
    let has_login = account.as_ref().is_some_and(|account| account.subject.is_some());
    let mut reply = json!({
        "purpose": link.purpose,
        "email": link.email,
        "returnPath": link.return_path,
        "isSignUp": !account.as_ref().is_some_and(Account::is_registered),
        "needsRecoveryCode": has_login && !state.cluster.is_granted(Action::Reset),
    });
    if let (LinkPurpose::Address, Some(account)) = (link.purpose, account) {
        reply["username"] = account.username.into();
    }
    Ok(Json(reply))
}

/// The tickets are issued under the account's lock, so they are older than a later claim's write.
pub(super) async fn claim_link(
    State(service): ServiceState,
    browser: Browser,
    Body(body): Body<LinkBody>,
) -> Reply<Value> {
    let transaction = service.accounts.store.begin(&browser).await?;
    let (link, mut account) =
        links::claim_link(&transaction, &browser, body.link.get_token()).await?;
    // A reset replaces the recovery code, so the next new password may come with a new one.
    if link.purpose == LinkPurpose::Password && account.is_change_pending {
        transaction.update(&mut account, |account| account.is_change_pending = false).await?;
    }
    let actions: &[Action] = match link.purpose {
        LinkPurpose::Password => &[Action::Register, Action::Reset, Action::Change, Action::Admit],
        LinkPurpose::Login => &[Action::Admit],
        // A link to a new address shows no control of the account.
        LinkPurpose::Address => &[],
    };
    let issue_ticket = |action: &Action| {
        let ticket = service.accounts.cluster.format_ticket(&account.username, *action)?;
        Some((action.to_string(), ticket))
    };
    let tickets: BTreeMap<_, _> = actions.iter().filter_map(issue_ticket).collect();
    transaction.commit().await?;
    let mut reply =
        json!({ "username": account.username, "subject": account.subject, "tickets": tickets });
    if account.is_new_password_required {
        reply["oldPassword"] = json!({
            "email": account.email,
            "generation": account.generation,
            "isImported": account.is_unmoved(),
        });
    }
    Ok(Json(reply))
}

/// Any holder of a link may ask, because the result names no account.
pub(super) async fn estimate_cap_delay(
    State(service): ServiceState,
    browser: Browser,
    Body(body): Body<LinkBody>,
) -> Reply<Value> {
    let (store, database) = (&service.accounts.store, &service.database);
    links::inspect_link(store, database, &browser, body.link.get_token()).await?;
    Ok(Json(json!({ "minuteCount": estimate_cap_delay_minutes(database).await? })))
}

pub(super) async fn find_outcome(
    State(service): ServiceState,
    browser: Browser,
    Body(body): Body<LinkBody>,
) -> Reply<Value> {
    let username =
        links::find_completion(&service.database, &browser, body.link.get_token()).await?;
    Ok(Json(username.map_or(json!({}), |username| json!({ "username": username }))))
}

//! E-mailed links, and the permits of the browsers that used one.
//!
//! Opening a link changes nothing, so a mail scanner cannot use it up. The first browser that submits
//! the link's form claims it, and can repeat its steps after a failure. A completed login spends it.
//!
//! Of an account's claimed `password` links, only the last works. Its write voids the others' tickets,
//! and they get no new ones, so none of them can overwrite it.

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::account::Account;
use super::factor_rows::delete_pending_login;
use super::store::{AccountStore, AccountTransaction};
use crate::database::{Database, DatabaseError, Store};
use crate::error::{ApiError, ErrorCode};
use crate::http::Browser;
use crate::pages::ReturnPath;
use crate::secrets::hash_secret;

pub const LINK_LIFETIME_MS: i64 = 3_600_000;
const PERMIT_LIFETIME_MS: i64 = 900_000;
const MAILS_PER_ADDRESS: usize = 3;
/// For all accounts together that ask to move to one address.
const MAILS_PER_NEW_ADDRESS: usize = 5 * MAILS_PER_ADDRESS;
/// Replaces a claimant that has logged out. It is no browser's id.
const ENDED_CLAIMANT: &str = "ended";

#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum LinkPurpose {
    /// Sets a password.
    Password,
    /// Admits a browser.
    Login,
    /// Confirms a new address.
    Address,
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Link {
    pub purpose: LinkPurpose,
    /// The address that the link was sent to.
    pub email: String,
    /// Absent from a sign-up link, whose account is created when the link is claimed.
    pub account_id: Option<String>,
    /// The account's `link_epoch`.
    pub epoch: i64,
    /// Present if the link ends with the account's sessions.
    pub session_epoch: Option<i64>,
    pub return_path: ReturnPath,
    #[serde(default)]
    pub is_claimed: bool,
}

/// What a browser has shown for a permit.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Evidence {
    /// Control of the account's address.
    Mail,
    /// The imported password.
    Legacy,
}

/// An account's `password` link that was claimed last.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct ActiveLink {
    token_hash: String,
    pub browser_id: String,
}

/// Stores a link to an account's own address, unless [`MAILS_PER_ADDRESS`] equivalent ones are unused
/// and valid. So whoever exhausts the quota leaves working links in the owner's mailbox or on their
/// way to it.
pub async fn create_link(
    transaction: &AccountTransaction<'_>,
    token: &str,
    link: &Link,
) -> Result<bool, DatabaseError> {
    transaction.acquire_lock(&format!("links {}", hash_secret(&link.email))).await?;
    let links = Store::new(transaction, "link");
    let others: Vec<Link> = links.list_by_tag(&link.email).await?;
    let is_unused =
        |it: &&Link| (it.purpose, it.epoch) == (link.purpose, link.epoch) && !it.is_claimed;
    if others.iter().filter(is_unused).count() >= MAILS_PER_ADDRESS {
        return Ok(false);
    }
    links.set(token, link, LINK_LIFETIME_MS, Some(&link.email)).await.map(|()| true)
}

/// Stores a link to the new address `email`, or fails if that has had its quota. The requester can
/// end these links at will, so ended ones count too.
pub async fn create_address_link(
    transaction: &AccountTransaction<'_>,
    token: &str,
    account: &Account,
    email: &str,
) -> Result<(), ApiError> {
    let quotas = Store::new(transaction, "quota");
    for (key, limit) in
        [(json!([email, account.id]), MAILS_PER_ADDRESS), (json!([email]), MAILS_PER_NEW_ADDRESS)]
    {
        let key = key.to_string();
        quotas.add(&key, &(), LINK_LIFETIME_MS, None).await?;
        if quotas.increment_counter(&key).await? > Some(limit as i64) {
            let detail = "error-too-many-links";
            return Err(ApiError::new(ErrorCode::RateLimited).with_detail(detail));
        }
    }
    let link = Link {
        purpose: LinkPurpose::Address,
        email: email.to_owned(),
        account_id: Some(account.id.clone()),
        epoch: account.link_epoch,
        session_epoch: Some(account.session_epoch),
        return_path: ReturnPath::parse("/account"),
        is_claimed: false,
    };
    // With this tag, the account's deletion deletes the link.
    let links = Store::new(transaction, "link");
    Ok(links.set(token, &link, LINK_LIFETIME_MS, Some(&account.email)).await?)
}

/// Restarts the lifetime of a link that is about to be sent again. Returns whether it is unused.
pub async fn renew_link(database: &Database, token: &str) -> Result<bool, DatabaseError> {
    let links = Store::new(database, "link");
    match links.get::<Link>(token).await? {
        Some(link) if !link.is_claimed => {
            links.prolong(token, LINK_LIFETIME_MS).await.map(|()| true)
        }
        _ => Ok(false),
    }
}

pub async fn delete_link(database: &Database, token: &str) -> Result<(), DatabaseError> {
    Store::new(database, "link").delete(token).await.map(drop)
}

/// Returns a link that `browser` can claim, and its account.
pub async fn inspect_link(
    store: &AccountStore,
    database: &Database,
    browser: &Browser,
    token: &str,
) -> Result<(Link, Option<Account>), ApiError> {
    let link: Link =
        Store::new(database, "link").get(token).await?.ok_or(ErrorCode::InvalidLink)?;
    let claimant: Option<String> = Store::new(database, "claim").get(token).await?;
    let account = match &link.account_id {
        Some(id) => Account::find_by_id(database, id).await?,
        None => store.look_up(database, &link.email).await?.0,
    };
    let is_current = account.as_ref().map_or(link.account_id.is_none(), |account| {
        account.link_epoch == link.epoch
            && link.session_epoch.is_none_or(|epoch| epoch == account.session_epoch)
    });
    if !is_current || claimant.as_deref() == Some(ENDED_CLAIMANT) {
        return Err(ErrorCode::InvalidLink.into());
    }
    if let Some(claimant) = claimant {
        if let (Some(account), LinkPurpose::Password) = (&account, link.purpose)
            && let Some(active_link) = find_active_link(database, account).await?
            && active_link.token_hash != hash_secret(token)
        {
            return Err(ErrorCode::InvalidLink.into());
        }
        if claimant != get_browser_id(browser)? {
            return Err(ErrorCode::LinkClaimed.into());
        }
    }
    account.as_ref().map_or(Ok(()), Account::refuse_if_suspended)?;
    Ok((link, account))
}

/// Locks the link's account, which it creates for a sign-up.
///
/// A link to a new address gives a browser no power, so it stays free for others until it is spent.
pub async fn claim_link(
    transaction: &AccountTransaction<'_>,
    browser: &Browser,
    token: &str,
) -> Result<(Link, Account), ApiError> {
    let (store, browser_id) = (transaction.store, get_browser_id(browser)?);
    let id = match inspect_link(store, transaction, browser, token).await? {
        (_, Some(account)) => account.id,
        (link, None) => transaction.find_or_create(&link.email).await?.id,
    };
    transaction.lock_by_id(&id).await?;
    let (mut link, account) = inspect_link(store, transaction, browser, token).await?;
    let account = account.filter(|account| account.id == id).ok_or(ErrorCode::InvalidLink)?;
    if link.purpose == LinkPurpose::Address {
        return Ok((link, account));
    }
    link.is_claimed = true;
    let claims = Store::new(transaction, "claim");
    claims.set(token, &browser_id, LINK_LIFETIME_MS, Some(&browser_id)).await?;
    Store::new(transaction, "link").replace(token, &link).await?;
    if link.purpose == LinkPurpose::Password {
        let active_link = ActiveLink { token_hash: hash_secret(token), browser_id };
        let active_links = Store::new(transaction, "active-link");
        active_links.set(&build_epoch_key(&account), &active_link, LINK_LIFETIME_MS, None).await?;
    }
    add_permit(transaction, browser, &account, Evidence::Mail).await?;
    Ok((link, account))
}

pub async fn find_active_link(
    database: &Database,
    account: &Account,
) -> Result<Option<ActiveLink>, DatabaseError> {
    Store::new(database, "active-link").get(&build_epoch_key(account)).await
}

pub async fn spend_link(
    database: &Database,
    browser: &Browser,
    token: &str,
    username: &str,
) -> Result<(), ApiError> {
    let id = get_browser_id(browser)?;
    delete_link(database, token).await?;
    let (completions, key) = (Store::new(database, "completion"), format!("{id} {token}"));
    Ok(completions.set(&key, &username, LINK_LIFETIME_MS, Some(&id)).await?)
}

/// Returns the username of the login with which `browser` has spent the link.
pub async fn find_completion(
    database: &Database,
    browser: &Browser,
    token: &str,
) -> Result<Option<String>, ApiError> {
    let key = format!("{} {token}", get_browser_id(browser)?);
    Ok(Store::new(database, "completion").get(&key).await?)
}

/// Ends the links that `browser` has claimed, its permits and its pending login.
pub async fn forget_browser(database: &Database, browser: &Browser) -> Result<(), DatabaseError> {
    let Some(id) = browser.get_id() else { return Ok(()) };
    forget_browser_id(database, &id).await
}

pub(super) async fn forget_browser_id(database: &Database, id: &str) -> Result<(), DatabaseError> {
    Store::new(database, "claim").replace_by_tag(id, &ENDED_CLAIMANT).await?;
    delete_pending_login(database, id).await?;
    Store::new(database, "permit").delete_by_tags(&[id]).await?;
    Store::new(database, "completion").delete_by_tags(&[id]).await
}

/// Records that the browser has just shown `evidence` for `account`.
pub async fn add_permit(
    database: &Database,
    browser: &Browser,
    account: &Account,
    evidence: Evidence,
) -> Result<(), ApiError> {
    let id = get_browser_id(browser)?;
    let (permits, key) = (Store::new(database, "permit"), build_permit_key(&id, account, evidence));
    Ok(permits.set(&key, &account.session_epoch, PERMIT_LIFETIME_MS, Some(&id)).await?)
}

/// Whatever ends an account's links or sessions also ends its permits.
pub async fn has_permit(
    database: &Database,
    browser: &Browser,
    account: &Account,
    evidence: Evidence,
) -> Result<bool, ApiError> {
    let key = build_permit_key(&get_browser_id(browser)?, account, evidence);
    let epoch: Option<serde_json::Value> = Store::new(database, "permit").get(&key).await?;
    Ok(epoch.is_some_and(|epoch| epoch == account.session_epoch))
}

/// As [`AccountTransaction::update`], but `browser` keeps its permit for the address.
pub async fn update_keeping_permit(
    transaction: &AccountTransaction<'_>,
    browser: &Browser,
    account: &mut Account,
    change: impl FnOnce(&mut Account),
) -> Result<(), ApiError> {
    let had_permit = browser.browser_secret.is_some()
        && has_permit(transaction, browser, account, Evidence::Mail).await?;
    transaction.update(account, change).await?;
    if had_permit {
        add_permit(transaction, browser, account, Evidence::Mail).await?;
    }
    Ok(())
}

fn build_permit_key(browser_id: &str, account: &Account, evidence: Evidence) -> String {
    json!([browser_id, account.id, account.link_epoch, evidence]).to_string()
}

fn build_epoch_key(account: &Account) -> String {
    json!([account.id, account.link_epoch]).to_string()
}

fn get_browser_id(browser: &Browser) -> Result<String, ErrorCode> {
    browser.get_id().ok_or(ErrorCode::CookiesRequired)
}

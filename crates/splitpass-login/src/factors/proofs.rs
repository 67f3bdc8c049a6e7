//! The check of a code or a passkey's assertion, and the limit on wrong codes.

use serde::Deserialize;
use serde_json::{Value, json};
use webauthn_rs_core::proto::PublicKeyCredential;

use super::backup_codes::normalize_code;
use super::ceremonies::Ceremonies;
use super::passkeys::RelyingParty;
use super::store::{Factor, Secret, load_factors};
use super::totp::MAX_DIGIT_COUNT;
use crate::accounts::{Account, AccountTransaction, get_wrong_code_store};
use crate::assurance::FactorKind;
use crate::branding::Template;
use crate::error::{ApiError, ErrorCode};
use crate::event_types::EventType;
use crate::http::Browser;
use crate::mail::add_notice;
use crate::service::Service;
use crate::time::get_time_ms;

const DAY_MS: i64 = 86_400_000;
const CEREMONY_NAME: &str = "passkey assertion";
/// Backup codes have 60 bits. So an owner whose other limit is exhausted waits only a minute.
const BACKUP_CODE_LIMIT: Limit = Limit { name: "backup", burst_count: 10, interval_ms: 60_000 };

/// The type `FactorProof` of `apps/login/src/protocol-factors.ts`.
#[derive(Deserialize)]
#[serde(untagged)]
pub enum Proof {
    Code { code: String },
    Passkey { ceremony: String, credential: Box<PublicKeyCredential> },
}

/// A token bucket for one account's wrong codes. Neither a correct code nor a new password refills
/// it, because a thief of the mailbox can set one, and can wait for the owner's logins.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    pub name: &'static str,
    pub burst_count: i64,
    /// After which one more wrong code is allowed.
    pub interval_ms: i64,
}

impl Limit {
    /// Returns when the bucket is full again after one more wrong code, or `None` if it is empty.
    pub fn charge(self, refill_time: i64, now: i64) -> Option<i64> {
        let refill_time = refill_time.max(now) + self.interval_ms;
        (refill_time - now <= self.burst_count * self.interval_ms).then_some(refill_time)
    }
}

/// Returns the options of `navigator.credentials.get`, and their sealed ceremony.
pub async fn create_passkey_challenge(
    service: &Service,
    transaction: &AccountTransaction<'_>,
    (browser, account): (&Browser, &Account),
) -> Result<Value, ApiError> {
    let factors = load_factors(transaction.store, transaction, &account.id).await?;
    let mut passkeys = factors.iter().filter_map(Factor::get_passkey).peekable();
    passkeys.peek().ok_or(ErrorCode::WrongPasskey)?;
    let (options, state) = RelyingParty::new(&service.config).start_authentication(passkeys)?;
    let ceremony = Ceremonies::new(service, CEREMONY_NAME, browser, account).seal(&state);
    Ok(json!({ "ceremony": ceremony, "options": options.public_key }))
}

/// Uses up `proof` in `transaction`, which must have locked the account. If it is wrong, this commits
/// the failure and returns an error.
pub async fn verify_proof<'a>(
    service: &Service,
    mut transaction: AccountTransaction<'a>,
    (browser, account): (&Browser, &Account),
    proof: &Proof,
) -> Result<(AccountTransaction<'a>, FactorKind), ApiError> {
    let factors = load_factors(transaction.store, &transaction, &account.id).await?;
    let (used_factors, error_code) = match proof {
        Proof::Code { code } => {
            let code = normalize_code(code);
            let result = use_limited_code(service, &mut transaction, account, factors, &code);
            (result.await?, ErrorCode::WrongCode)
        }
        Proof::Passkey { ceremony, credential } => {
            let ceremonies = Ceremonies::new(service, CEREMONY_NAME, browser, account);
            let state = ceremonies.open(&transaction, ceremony).await?;
            let (party, mut factors) = (RelyingParty::new(&service.config), factors);
            factors.retain_mut(|factor| match &mut factor.secret {
                Secret::Passkey(it) => party.finish_authentication(credential, &state, it),
                _ => false,
            });
            (factors, ErrorCode::WrongPasskey)
        }
    };
    let Some(kind) = used_factors.first().map(Factor::get_kind) else {
        transaction.add_event(Some(&account.id), EventType::WrongFactor);
        transaction.commit().await?;
        return Err(error_code.into());
    };
    for factor in used_factors {
        factor.record_use(&transaction, &account.id).await?;
    }
    if kind == FactorKind::BackupCodes {
        transaction.add_event(Some(&account.id), EventType::BackupCodeUsed);
        add_notice(&mut transaction, &account.email, Template::BackupCodeUsed).await?;
    }
    Ok((transaction, kind))
}

/// As [`use_code`], but it refuses even a correct code while the account's limit is exhausted.
async fn use_limited_code(
    service: &Service,
    transaction: &mut AccountTransaction<'_>,
    account: &Account,
    factors: Vec<Factor>,
    code: &str,
) -> Result<Vec<Factor>, ApiError> {
    let burst_count = i64::from(service.config.factors.wrong_codes_per_day.get());
    let limit = match code.len() <= MAX_DIGIT_COUNT.into() {
        true => Limit { name: "totp", burst_count, interval_ms: DAY_MS / burst_count },
        false => BACKUP_CODE_LIMIT,
    };
    let (store, id, now) = (get_wrong_code_store(transaction), account.id.as_str(), get_time_ms());
    let key = format!("{} {id}", limit.name);
    let refill_time = store.get(&key).await?.unwrap_or(0);
    let refill_time = limit.charge(refill_time, now).ok_or(ErrorCode::CodesLimited)?;
    let used_factors = use_code(factors, code, now);
    if used_factors.is_empty() {
        store.set(&key, &refill_time, refill_time - now, Some(id)).await?;
        if limit.charge(refill_time, now).is_none()
            && store.add(&format!("notice {id}"), &(), DAY_MS, Some(id)).await?
        {
            add_notice(transaction, &account.email, Template::WrongCodes).await?;
        }
    }
    Ok(used_factors)
}

/// Returns the factors that accept the normalized `code`, in their state after it. An import can
/// give two factors one key, so a code is refused if any factor has seen it.
pub(super) fn use_code(mut factors: Vec<Factor>, code: &str, now: i64) -> Vec<Factor> {
    let mut is_replayed = false;
    factors.retain_mut(|factor| match &mut factor.secret {
        Secret::Totp(totp) => totp.find_step(code, now).is_some_and(|step| {
            is_replayed |= step <= std::mem::replace(&mut totp.last_step, step);
            true
        }),
        Secret::BackupCodes(codes) => codes.use_code(code),
        Secret::Passkey(_) => false,
    });
    if is_replayed { Vec::new() } else { factors }
}

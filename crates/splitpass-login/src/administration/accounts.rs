//! The changes of one account.

use serde_json::json;
use splitpass_client::Action;

use super::new_passwords::flag_accounts;
use super::search::IdentifierKind;
use super::{Context, EVENT_SOURCE, Error, Output, Result};
use crate::accounts::{Account, AccountTransaction, find_address_problem};
use crate::branding::format_english;
use crate::database::params;
use crate::event_types::EventType;
use crate::factors::remove_factors;

pub(super) enum Change {
    Suspend,
    Resume,
    EndSessions,
    SetAddress(String),
    RemoveFactors,
    Erase,
    RequireNewPassword,
}

pub(super) async fn change_account(
    context: &Context<'_>,
    id: &str,
    change: Change,
) -> Result<Output> {
    let mut transaction = context.store.begin(EVENT_SOURCE).await?;
    let account = transaction.lock_by_id(id).await?;
    let mut account = account.ok_or_else(|| Error::NotFound("the account was deleted".into()))?;
    let (event, text) = apply_change(&mut transaction, &mut account, change).await?;
    transaction.commit().await?;

    let json =
        json!({ "result": event.to_string(), "subject": account.id, "email": account.email });
    let mut output = Output::new(json, text);
    let revocation =
        async { anyhow::Ok(context.get_cluster().await?.revoke_tickets(&account.username).await?) };
    if matches!(event, EventType::Suspended | EventType::AddressChanged)
        && let Err(error) = revocation.await
    {
        output.add_warning(format!(
            "The account's tickets are not revoked, and can replace its password for five \
             minutes. Run suspend-account to try again. Cause: {error:#}"
        ));
    }
    if event == EventType::Deleted
        && context.get_cluster().await.is_ok_and(|cluster| !cluster.is_granted(Action::Erase))
    {
        let warning = "The registrar key lacks the action erase, so the operators keep the \
            password's record under its opaque username.";
        output.add_warning(warning.to_owned());
    }
    Ok(output)
}

/// Returns the change's event, and its description.
async fn apply_change(
    transaction: &mut AccountTransaction<'_>,
    account: &mut Account,
    change: Change,
) -> Result<(EventType, &'static str)> {
    let mut changed = account.clone();
    let (event, text) = match change {
        Change::Suspend => {
            changed.log_out_everywhere();
            changed.distrust_tickets();
            (changed.is_suspended, changed.link_epoch) = (true, changed.link_epoch + 1);
            (EventType::Suspended, "Suspended the account, and ended its sessions and links.")
        }
        // A thief of the mailbox may have requested links during the suspension. An import
        // suspends without distrusting tickets.
        Change::Resume => {
            if changed.is_suspended {
                changed.distrust_tickets();
            }
            (changed.is_suspended, changed.link_epoch) = (false, changed.link_epoch + 1);
            (EventType::Resumed, "The account can log in again.")
        }
        Change::EndSessions => {
            changed.log_out_everywhere();
            (EventType::SessionsEnded, "Ended the account's sessions.")
        }
        Change::SetAddress(text) => {
            let email = parse_new_address(&text)?;
            if email == account.email || !transaction.vacate_address(&email).await? {
                return Err(Error::Conflict(format!("an account already has the address {email}")));
            }
            changed.change_address(email, false);
            changed.distrust_tickets();
            let text = "Changed the address, and ended the account's sessions and links.";
            (EventType::AddressChanged, text)
        }
        Change::RemoveFactors if !account.has_factors => {
            return Err(Error::Conflict("the account has no second factor".to_owned()));
        }
        Change::RemoveFactors => {
            remove_factors(transaction, account).await?;
            return Ok((EventType::FactorsReset, "Removed the factors, and ended the sessions."));
        }
        Change::Erase => {
            erase_account(transaction, account).await?;
            return Ok((EventType::Deleted, "Erased the account."));
        }
        Change::RequireNewPassword if !account.is_registered() => {
            return Err(Error::Conflict("the account has no password yet".to_owned()));
        }
        Change::RequireNewPassword => {
            flag_accounts(transaction, vec![account.id.clone()], i64::MAX).await?;
            let text = "Ended the account's sessions. Its next login needs a new password.";
            return Ok((EventType::NewPasswordRequired, text));
        }
    };
    transaction.update(account, |account| *account = changed).await?;
    transaction.add_event(Some(&account.id), event);
    Ok((event, text))
}

/// Unlike a user's own deletion, it sends no notice, and deletes the address's unsent mail.
async fn erase_account(transaction: &mut AccountTransaction<'_>, account: &Account) -> Result<()> {
    transaction.delete(account, 0).await?;
    let sql = "DELETE FROM messages WHERE replace(content, $1, '') <> content";
    transaction.execute(sql, params![json!(account.email).to_string()]).await?;
    transaction.add_event(Some(&account.id), EventType::Deleted);
    Ok(())
}

fn parse_new_address(text: &str) -> Result<String> {
    let email = (IdentifierKind::Email.normalize(text))
        .map_err(|expected| Error::InvalidRequest(format!("{text:?} is not {expected}")))?;
    match find_address_problem(&email) {
        Some(key) => Err(Error::InvalidRequest(format!("NEW is invalid. {}", format_english(key)))),
        None => Ok(email),
    }
}

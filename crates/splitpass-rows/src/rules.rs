//! The known columns: those of the supported exports, and the usual ones of a table of users.

use std::time::Duration;

/// ASP.NET Identity locks a user out for minutes after wrong passwords. A longer lockout is a ban.
const MAX_LOCKOUT: Duration = Duration::from_secs(86_400);

/// What a column's value means for the user's access.
#[derive(Clone, Copy)]
pub(crate) enum Rule {
    /// Nothing.
    Unrelated,
    /// A Boolean that bans the user if it has this value.
    BanIf(bool),
    /// The time at which a ban began.
    BanIfSet,
    /// The time at which a ban ends. It counts if that is more than `max_lockout` ahead.
    BanUntil { max_lockout: Duration },
    /// A word such as `active` or `banned`.
    Status,
    /// If it is set, a login needs more than the password.
    SecondFactor,
    /// If it is set, the next login requires a step, such as choosing a new password.
    RequiredAction,
}

/// Ignores case, separators between words and a leading `is`. Without a rule of its own, `a.b` has
/// that of `a`.
pub(crate) fn find_rule(name: &str) -> Option<Rule> {
    let mut key = name.to_ascii_lowercase();
    key.retain(|character| !matches!(character, '_' | '-' | ' '));
    (find_rule_by_key(&key))
        .or_else(|| find_rule_by_key(key.strip_prefix("is")?))
        .or_else(|| find_rule_by_key(key.split_once('.')?.0))
}

#[rustfmt::skip]
fn find_rule_by_key(key: &str) -> Option<Rule> {
    Some(match key {
        "disabled" | "blocked" | "banned" | "suspended" | "deactivated" | "deleted" | "locked"
        | "lockedout" | "inactive" => Rule::BanIf(true),

        "enabled" | "active" | "activated" | "approved" | "attributes.enabled" => Rule::BanIf(false),

        "disabledat" | "blockedat" | "bannedat" | "suspendedat" | "deactivatedat" | "deletedat"
        | "lockedat" => Rule::BanIfSet,

        "disableduntil" | "blockeduntil" | "banneduntil" | "suspendeduntil" | "suspendedtill"
        | "lockeduntil" => Rule::BanUntil { max_lockout: Duration::ZERO },
        "lockoutend" | "lockoutenddateutc" => Rule::BanUntil { max_lockout: MAX_LOCKOUT },

        "status" | "accountstatus" => Rule::Status,

        // Keycloak, Firebase, ASP.NET Identity, Auth0, Devise and Laravel
        "credentials" | "totp" | "disableablecredentialtypes" | "mfainfo" | "twofactorenabled"
        | "mfafactors" | "multifactor" | "otprequiredforlogin" | "twofactorsecret"
        | "twofactorconfirmedat" | "twofactorrecoverycodes" | "mfa" | "mfaenabled" | "2fa"
        | "2faenabled" | "otpenabled" | "otpsecret" | "totpenabled" | "totpsecret"
            => Rule::SecondFactor,

        "requiredactions" | "credentials.temporary" | "mustchangepassword" | "forcepasswordchange"
        | "forcepasswordreset" | "passwordresetrequired" | "passwordexpired" => Rule::RequiredAction,

        // The import's own columns
        "id" | "localid" | "hash" | "passwordhash" | "salt" | "email" | "emailverified"
        | "emailconfirmed"
        // A profile
        | "userid" | "uuid" | "username" | "login" | "password" | "name" | "fullname" | "displayname"
        | "nickname" | "firstname" | "lastname" | "givenname" | "familyname" | "address" | "city"
        | "country" | "company" | "phone" | "phonenumber" | "locale" | "language" | "timezone"
        | "picture" | "avatar" | "avatarurl" | "photourl" | "note" | "notes" | "role" | "roles"
        | "groups" | "admin" | "staff" | "superuser" | "usermetadata"
        // Its history
        | "created" | "createdat" | "updated" | "updatedat" | "datejoined" | "lastlogin"
        | "lastloginat" | "lastsigninat" | "emailverifiedat" | "emailconfirmedat"
        // Firebase
        | "lastsignedinat" | "customattributes" | "provideruserinfo"
        // ASP.NET Identity
        | "normalizedusername" | "normalizedemail" | "securitystamp" | "concurrencystamp"
        | "phonenumberconfirmed" | "lockoutenabled" | "accessfailedcount" | "discriminator"
        // Keycloak
        | "createdtimestamp" | "attributes" | "notbefore" | "realmroles" | "clientroles"
        | "applicationroles" | "clientconsents" | "federatedidentities" | "sociallinks"
        | "federationlink" | "serviceaccountclientid" | "origin" | "self" | "access"
        | "userprofilemetadata" => Rule::Unrelated,

        _ => return None,
    })
}

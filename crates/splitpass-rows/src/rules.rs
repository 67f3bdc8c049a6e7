//! The known columns: those of the supported exports, and the usual ones of a table of users.

use std::time::Duration;

/// ASP.NET Identity locks a user out for minutes after wrong passwords. A longer lockout is a ban.
const MAX_LOCKOUT: Duration = Duration::from_secs(86_400);

/// What a column's value means for the user's access.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Rule {
    /// Nothing.
    Unrelated,
    /// Nothing, and neither do its members.
    UnrelatedObject,
    /// Keycloak's `attributes` as text.
    Attributes,
    /// Names, of which one such as `banned` bans the user.
    Roles,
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
/// that of `a`, unless `a` should have no members. MongoDB writes a type as one, like `a.$date`.
pub(crate) fn find_rule(name: &str) -> Option<Rule> {
    let mut key = name.to_ascii_lowercase();
    key.retain(|character| !matches!(character, '_' | '-' | ' '));
    (find_rule_by_key(&key)).or_else(|| find_rule_by_key(key.strip_prefix("is")?)).or_else(|| {
        let (parent, child) = key.split_once('.')?;
        find_rule_by_key(parent).filter(|rule| *rule != Rule::Unrelated || child.starts_with('$'))
    })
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

        "attributes" => Rule::Attributes,
        "role" | "roles" | "groups" => Rule::Roles,
        "address" | "usermetadata" | "customattributes" | "provideruserinfo" | "clientroles"
        | "applicationroles" | "access" | "userprofilemetadata" => Rule::UnrelatedObject,

        // The import's own columns
        "id" | "localid" | "hash" | "passwordhash" | "salt" | "email" | "emailverified"
        | "emailconfirmed"
        // A profile
        | "userid" | "uuid" | "username" | "login" | "password" | "name" | "fullname" | "displayname"
        | "nickname" | "firstname" | "lastname" | "givenname" | "familyname" | "city"
        | "country" | "company" | "phone" | "phonenumber" | "locale" | "language" | "timezone"
        | "picture" | "avatar" | "avatarurl" | "photourl" | "note" | "notes"
        | "admin" | "staff" | "superuser"
        // Its history
        | "created" | "createdat" | "updated" | "updatedat" | "datejoined" | "lastlogin"
        | "lastloginat" | "lastsigninat" | "emailverifiedat" | "emailconfirmedat"
        // Firebase
        | "lastsignedinat"
        // ASP.NET Identity
        | "normalizedusername" | "normalizedemail" | "securitystamp" | "concurrencystamp"
        | "phonenumberconfirmed" | "lockoutenabled" | "accessfailedcount" | "discriminator"
        // Keycloak
        | "createdtimestamp" | "notbefore" | "realmroles" | "clientconsents" | "federatedidentities"
        | "sociallinks" | "federationlink" | "serviceaccountclientid" | "origin" | "self"
            => Rule::Unrelated,

        _ => return None,
    })
}

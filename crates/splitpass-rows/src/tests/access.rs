use super::*;

const PASSWORD_CREDENTIAL: &str =
    r#"{"type":"password","value":"a","salt":"b","hashIterations":1,"algorithm":"pbkdf2"}"#;

/// Returns whether the first user of `text` is suspended. Both commands' readers must agree.
fn read_access(text: &str, ignored_columns: &[&str]) -> Result<bool, FormatError> {
    let rules = build_rules(ignored_columns);
    let mut hashes = RowReader::new(text.as_bytes(), COLUMNS, rules.clone()).expect(text);
    let mut users = UserReader::new(text.as_bytes(), rules).expect(text);
    let row = hashes.read_row().expect("reads").expect("has a row");
    let user = users.read_row().expect("reads").expect("has a row").user;
    assert_eq!(row.id.as_deref(), Some("1"));
    let result = row.fields.map(|_| row.is_suspended);
    assert_eq!(user.map(|user| user.is_suspended), result, "{text}");
    result
}

/// Returns the result for one further column, which CSV, JSON Lines and a JSON document must share.
fn read_column(name: &str, value: &str) -> Result<bool, FormatError> {
    let object = serde_json::json!({ "id": 1, "hash": "x", "email": "a@b.c", name: value });
    let csv = format!("id;hash;email;{name}\n1;x;a@b.c;{value}\n");
    let result = read_access(&csv, &[]);
    for text in [object.to_string(), format!("[{object}]"), format!("{{\"users\":[{object}]}}")] {
        assert_eq!(read_access(&text, &[]), result, "{text}");
    }
    assert_eq!(read_access(&csv, &[&name.to_uppercase()]), Ok(false));
    result
}

#[test]
fn every_kind_of_ban_suspends_its_user() {
    for (name, banned_value, active_value) in [
        ("is_active", "f", "t"),
        ("isActive", "0", "1"),
        ("disabled", "1", ""),
        ("Enabled", "N", "Y"),
        ("blocked", "true", "false"),
        ("deactivated", "1", "0"),
        ("is-banned", "yes", "NULL"),
        ("deleted_at", "2020-01-01 10:00:00", "\\N"),
        ("Locked At", "yesterday", "0000-00-00 00:00:00"),
        ("banned_until", "2027-01-15 08:00:01+00", "2027-01-15 07:59:59+00"),
        ("LockoutEnd", "2027-01-16 08:00:01", "2027-01-16 07:59:59"),
        ("status", "BANNED", "active"),
    ] {
        assert_eq!(read_column(name, banned_value), Ok(true), "{name}");
        assert_eq!(read_column(name, active_value), Ok(false), "{name}");
    }
    let text = r#"{"id":1,"hash":"x","email":"a@b.c","blocked":true,"blocked":false,"active":1}"#;
    assert_eq!(read_access(text, &[]), Ok(true));
}

#[test]
fn the_end_of_a_ban_is_read_in_each_spelling() {
    for (future, past) in [
        ("infinity", "-infinity"),
        ("10000-01-01 00:00:00+00", "0001-01-01T00:00:00Z"),
        ("9999-12-31 23:59:59.9999999 +00:00", "0"),
        ("2027-01-15T08:30:00Z", "2027-01-15T08:30:00.5+01"),
        ("2027-01-15 03:30:00-0500", "2027-01-15 07:30:00 UTC"),
        ("1/15/2027 1:00:00 PM +00:00", "1/15/2027 1:00 AM"),
        ("31.12.2030 10:00", "01.02.2020"),
        ("2030/1/2", "13-01-2020"),
        ("Dec 31, 2030", "2 January 2020 10:00"),
        ("31-OCT-2030", "Thu, 02 Jan 2020 10:00:00 GMT"),
        ("1800000001", "1799999999000"),
    ] {
        assert_eq!(read_column("banned_until", future), Ok(true), "{future}");
        assert_eq!(read_column("banned_until", past), Ok(false), "{past}");
    }
}

#[test]
fn a_ban_that_cannot_be_read_rejects_its_row() {
    for value in ["forever", "2958465", "31/12/99", "01/02/03", "01/02/2027", "2020-01-01 PST"] {
        let expected = FormatError::Date("banned_until".to_owned());
        assert_eq!(read_column("banned_until", value), Err(expected), "{value}");
    }
    assert_eq!(read_column("active", "nein"), Err(FormatError::Boolean("active".to_owned())));
    assert_eq!(read_column("status", "1"), Err(FormatError::Status("status".to_owned())));
}

#[test]
fn a_null_in_a_column_that_permits_the_login_rejects_its_row() {
    for name in ["active", "is_enabled", "approved", "status"] {
        let expected = Err(FormatError::NullState(name.to_owned()));
        for value in ["", "NULL", "\\N"] {
            assert_eq!(read_column(name, value), expected, "{name} = {value}");
        }
        let text = format!(r#"{{"id":1,"hash":"x","email":"a@b.c","{name}":null}}"#);
        assert_eq!(read_access(&text, &[]), expected);
    }
}

#[test]
fn a_second_factor_or_a_required_action_rejects_its_row() {
    for (name, value, unset_value) in [
        ("TwoFactorEnabled", "1", "False"),
        ("otp_required_for_login", "t", "f"),
        ("two_factor_secret", "JBSWY3DP", "NULL"),
        ("mfa_factors", "[{}]", "[]"),
    ] {
        assert_eq!(read_column(name, value), Err(FormatError::SecondFactor(name.to_owned())));
        assert_eq!(read_column(name, unset_value), Ok(false));
    }
    let expected = FormatError::RequiredAction("must_change_password".to_owned());
    assert_eq!(read_column("must_change_password", "1"), Err(expected));
    let firebase = r#"{"users":[{"localId":"1","email":"a@b.c","passwordHash":"x",
        "mfaInfo":[{"phoneInfo":"+15550100"}]}]}"#;
    assert_eq!(read_access(firebase, &[]), Err(FormatError::SecondFactor("mfaInfo".to_owned())));
}

#[test]
fn keycloak_conditions_are_rejected_and_ignored_by_name() {
    let build_user = |credential: &str, members: &str| {
        let credentials = format!(r#""credentials":[{PASSWORD_CREDENTIAL}{credential}]"#);
        format!(r#"{{"users":[{{"id":"1","email":"a@b.c",{credentials}{members}}}]}}"#)
    };
    let otp_members = r#","totp":true,"disableableCredentialTypes":["password","otp"]"#;
    for (credential, members, name) in [
        (r#",{"type":"otp"}"#, otp_members, "credentials.otp"),
        ("", r#","totp":true"#, "credentials.otp"),
        (r#",{"type":"webauthn"}"#, "", "credentials.webauthn"),
        (r#",{"type":"recovery-authn-codes"}"#, "", "credentials.recovery-authn-codes"),
        (",{}", "", "credentials.unknown"),
        (r#",{"type":"password","temporary":true}"#, "", "credentials.temporary"),
        ("", r#","requiredActions":["UPDATE_PASSWORD"]"#, "requiredActions.UPDATE_PASSWORD"),
        ("", r#","requiredActions":["CONFIGURE_TOTP"]"#, "requiredActions.CONFIGURE_TOTP"),
        ("", r#","requiredActions":"UPDATE_PASSWORD""#, "requiredActions"),
    ] {
        let text = build_user(credential, members);
        let error = read_access(&text, &["requiredActions.VERIFY_EMAIL"]).expect_err(&text);
        assert!(error.to_string().starts_with(&format!("`{name}` ")), "{error}");
        assert_eq!(read_access(&text, &[name]), Ok(false));
        assert_eq!(read_access(&text, &["credentials", "requiredActions"]), Ok(false));
    }
    let members = r#","totp":false,"disableableCredentialTypes":[],"requiredActions":[],
        "username":"a","createdTimestamp":1,"enabled":true,"realmRoles":[],"notBefore":0,"groups":[]"#;
    assert_eq!(
        read_access(&build_user(r#",{"type":"password-history"}"#, members), &[]),
        Ok(false)
    );
}

#[test]
fn an_unknown_column_is_refused_unless_it_is_ignored() {
    let csv = "id,gesperrt,hash,email,plan\u{1b}\n1,,x,a@b.c,\n";
    let error = UserReader::new(csv.as_bytes(), build_rules(&[])).err().expect("is refused");
    assert!(error.to_string().ends_with(r"--ignore-columns 'gesperrt,plan\u{1b}'"), "{error}");
    assert_eq!(read_access(csv, &["gesperrt", "plan\u{1b}"]), Ok(false));
    for (text, name) in [
        (r#"{"id":1,"hash":"x","email":"a@b.c","approved_at":null}"#, "approved_at"),
        ("title\n{\"id\":1,\"hash\":\"x\",\"email\":\"a@b.c\",\"x\":1}", "x"),
        (r#"{"id":1,"hash":"x","email":"a@b.c","a';b":1}"#, r"a\u{27};b"),
        ("id,hash,email,\n1,x,a@b.c,banned\n", "#4"),
    ] {
        let mut reader = UserReader::new(text.as_bytes(), build_rules(&[])).expect(text);
        let row = std::iter::from_fn(|| reader.read_row().expect("reads")).last().expect("a row");
        assert_eq!(row.user, Err(FormatError::UnknownColumns(name.to_owned())));
    }
}

#[test]
fn a_ban_inside_another_column_is_not_lost() {
    let read_member = |member: &str| {
        read_access(&format!(r#"{{"id":1,"hash":"x","email":"a@b.c",{member}}}"#), &[])
    };
    for (member, name) in [
        (r#""login.disabled":true"#, "login.disabled"),
        (r#""password":{"expired":true}"#, "password.expired"),
    ] {
        assert_eq!(read_member(member), Err(FormatError::UnknownColumns(name.to_owned())));
    }
    let expected = FormatError::RequiredAction("credentials.temporary".to_owned());
    assert_eq!(
        read_member(r#""credentials":[{"type":"password","temporary":"true"}]"#),
        Err(expected)
    );
    assert_eq!(read_member(r#""roles":["user","Banned"]"#), Ok(true));
    assert_eq!(read_column("role", "banned"), Ok(true));
    assert_eq!(read_column("role", "deleted-items-admin"), Ok(false));
    assert_eq!(read_member(r#""created_at":{"$date":1},"user_metadata":{"a":1}"#), Ok(false));
    let csv = "id;hash;email;attributes\n1;x;a@b.c;{\"ENABLED\":[\"false\"]}\n";
    assert_eq!(read_access(csv, &[]), Ok(true));
}

#[test]
fn a_whole_table_of_asp_net_identity_has_no_unknown_column() {
    let csv = "Id,UserName,NormalizedUserName,Email,NormalizedEmail,EmailConfirmed,PasswordHash,\
        SecurityStamp,ConcurrencyStamp,PhoneNumber,PhoneNumberConfirmed,TwoFactorEnabled,LockoutEnd,\
        LockoutEnabled,AccessFailedCount\n1,a,A,a@b.c,A@B.C,1,x,s,c,NULL,0,0,NULL,1,0\n";
    assert_eq!(read_access(csv, &[]), Ok(false));
}

proptest! {
    #[test]
    fn no_time_causes_a_panic(text in "[0-9TZé:+/., -]{0,30}") {
        values::is_later_than(&text, UNIX_TIME);
    }
}

//! Usernames and passwords that other login systems have mishandled.

use splitpass_client_core::{InputError, PasswordPolicy};
use splitpass_protocol::cluster::{Settings, SignedUpdate};

use super::*;

/// Registers `password` under a new name, and returns whether each of `attempts` logs in.
fn try_passwords<const N: usize>(password: &str, attempts: [&str; N]) -> [bool; N] {
    let fixture = Fixture::new(0);
    fixture.block_on(fixture.client.register("Bob", password, Default::default())).unwrap();
    attempts.map(|attempt| {
        let request = SessionRequest::default();
        let result =
            fixture.block_on(fixture.client.login("BOB", attempt, &request, Default::default()));
        result.map_err(|error| assert_eq!(error, ClientError::InvalidCredentials)).is_ok()
    })
}

#[test]
fn combining_accent_matches_but_fullwidth_letters_and_case_do_not() {
    let attempts = ["cafe\u{301}", "\u{ff43}af\u{e9}", "Caf\u{e9}"];
    assert_eq!(try_passwords("caf\u{e9}", attempts), [true, false, false]);
}

#[test]
fn passwords_are_neither_truncated_nor_trimmed() {
    let [first, second] = ["a", "b"].map(|last| "x".repeat(72) + last);
    assert_eq!(try_passwords(&first, [&first, &second]), [true, false]);
    let password = "\"'\\ \u{1f642}\u{2764}\u{fe0f} ";
    assert_eq!(try_passwords(password, [password, password.trim_end()]), [true, false]);
}

#[test]
fn policy_applies_only_when_setting_a_password() {
    let fixture = Fixture::new(1);
    let policy = PasswordPolicy { minimum_length: 20, ..PasswordPolicy::default() };
    let client = fixture.configure_client(|config| config.password_policy = policy);
    let result = fixture.block_on(client.change_password(
        USERNAME,
        PASSWORD,
        NEW_PASSWORD,
        Default::default(),
    ));
    assert_eq!(result, Err(InputError::PasswordTooShort { minimum_length: 20 }.into()));
    fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
    fixture
        .block_on(client.change_password(
            USERNAME,
            PASSWORD,
            &"\u{e9}".repeat(256),
            Default::default(),
        ))
        .unwrap();
}

#[test]
fn clusters_minimum_length_overrides_a_lower_one() {
    let mut config = SimulationConfig::default();
    config.settings.min_password_length = 15;
    let fixture = Fixture::with_config(2, config);
    let client = fixture.client.with_config(ClientConfig::default());
    let result = fixture.block_on(client.register("bob", NEW_PASSWORD, Default::default()));
    assert_eq!(result, Err(InputError::PasswordTooShort { minimum_length: 15 }.into()));
    let result = fixture.block_on(client.register("bob", "short", Default::default()));
    assert_eq!(result, Err(InputError::PasswordTooShort { minimum_length: 15 }.into()));
}

/// Publishes a settings update that the fixture's client has not seen.
fn publish_minimum_length(fixture: &Fixture, min_password_length: u16) {
    let cluster = fixture.get_cluster();
    let settings = Settings { min_password_length, ..cluster.get_settings().clone() };
    let update = cluster.propose_settings(settings);
    let sign_update = |operator| fixture.get_keys(operator).sign(&cluster, &update);
    let signatures = OperatorIndex::ALL.into_iter().take(3).map(sign_update).collect();
    let updated = cluster.append_settings_update(SignedUpdate { update, signatures });
    fixture.publish_cluster(updated.unwrap());
}

#[test]
fn raised_minimum_length_applies_to_the_first_write_of_an_outdated_client() {
    for command in ["register", "change", "reset"] {
        let fixture = Fixture::new(4);
        let receipt =
            fixture.block_on(fixture.client.register("bob", PASSWORD, Default::default()));
        let recovery_code = receipt.unwrap().recovery_code.unwrap();
        fixture.block_on(fixture.client.wait_until_idle());
        publish_minimum_length(&fixture, 12);
        let client = fixture.client.with_config(ClientConfig::default());
        let set_password = |password| match command {
            "register" => fixture.block_on(client.register("carol", password, Default::default())),
            "change" => fixture.block_on(client.change_password(
                "bob",
                PASSWORD,
                password,
                Default::default(),
            )),
            _ => {
                fixture.block_on(client.reset("bob", &recovery_code, password, Default::default()))
            }
        };
        assert_eq!(client.get_cluster().get_settings().min_password_length, 8);
        fixture.requests.lock().clear();

        let expected = Err(InputError::PasswordTooShort { minimum_length: 12 }.into());
        assert_eq!(set_password("eleven-char"), expected, "{command}");
        let receivers = fixture.list_receivers(|request| matches!(request, Request::Write(_)));
        assert!(receivers.is_empty(), "{command} sent a write to {receivers:?}");
        set_password("twelve-chars").unwrap();
    }
}

#[test]
fn lowered_minimum_length_applies_to_the_first_write_and_no_request_reveals_the_length() {
    let record_registration = |password| {
        let mut config = SimulationConfig::default();
        config.settings.min_password_length = 15;
        let fixture = Fixture::with_config(6, config);
        publish_minimum_length(&fixture, 10);
        let client = fixture.client.with_config(ClientConfig::default());
        assert_eq!(client.get_cluster().get_settings().min_password_length, 15);
        fixture.block_on(client.register("bob", password, Default::default())).unwrap();
        let requests = fixture.requests.lock();
        requests.iter().map(|(name, it)| (*name, std::mem::discriminant(it))).collect::<Vec<_>>()
    };
    assert_eq!(record_registration("eleven-char"), record_registration("seventeen-letters"));
}

#[test]
fn raised_minimum_length_does_not_prevent_the_refresh_of_a_shorter_password() {
    let fixture = Fixture::new(5);
    publish_minimum_length(&fixture, 20);
    fixture.rotate_keys();
    let client = fixture.client.with_config(ClientConfig::default());
    fixture.block_on(client.update_cluster()).unwrap();
    for expected_version in [1, 2] {
        let session = fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
        assert_eq!(session.certified.statement.version, expected_version);
        fixture.block_on(client.wait_until_idle());
    }
}

#[test]
fn invalid_input_is_refused_before_any_request() {
    let fixture = Fixture::new(3);
    let (client, oversized) = (&fixture.client, "x".repeat(1 << 20));
    for (username, password, expected) in [
        ("bob", "", InputError::EmptyPassword),
        ("bob", &oversized, InputError::PasswordTooLong),
        (&oversized, PASSWORD, InputError::UsernameLength(1 << 20)),
        ("b\nob", PASSWORD, InputError::UsernameCharacter('\n')),
    ] {
        let request = SessionRequest::default();
        let errors = [
            fixture
                .block_on(client.login(username, password, &request, Default::default()))
                .unwrap_err(),
            fixture.block_on(client.register(username, password, Default::default())).unwrap_err(),
            fixture.block_on(client.delete(username, password, Default::default())).unwrap_err(),
        ];
        assert_eq!(errors, [(); 3].map(|()| expected.clone().into()));
    }
    let result = fixture.log_in_with(&fixture.create_client_through(&[1, 2]), PASSWORD, None).0;
    assert!(matches!(result, Err(ClientError::Unavailable(_))));
    assert!(fixture.requests.lock().is_empty());

    // The operators' cluster.json may list an audience that the client's lacks.
    let request = SessionRequest { audience: "unlisted".to_owned(), ..SessionRequest::default() };
    let result = fixture.block_on(client.login(USERNAME, PASSWORD, &request, Default::default()));
    assert_eq!(result.unwrap_err(), InputError::UnknownAudience(request.audience).into());
    assert!(
        fixture.requests.lock().iter().all(|(_, it)| matches!(it, Request::GetApplicationKey(_)))
    );
}

#[test]
fn password_below_a_known_minimum_length_is_refused_before_any_request_names_the_account() {
    let mut config = SimulationConfig::default();
    config.settings.min_password_length = 15;
    let fixture = Fixture::with_config(7, config);
    let client = fixture.client.with_config(ClientConfig::default());
    let change = client.change_password(USERNAME, PASSWORD, "eleven-char", Default::default());
    let result = fixture.block_on(change);
    assert!(matches!(result, Err(ClientError::InvalidInput(_))), "{result:?}");
    assert_eq!(fixture.list_receivers(|request| request.get_account().is_some()), [0; 0]);
}

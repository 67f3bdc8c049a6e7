//! `splitpass import`, `splitpass check-legacy` and their library.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use splitpass_client::{ClientConfig, ClientError, create_client};
use splitpass_crypto::{Argon2Profile, SymmetricKey};
use splitpass_import::{Error, LegacyAccounts, MigrationKey};
use splitpass_protocol::cluster::{SignUp, parse_migration_key, parse_registrar_key};
use splitpass_testkit::{ClusterOptions, CommandOutput, TestCluster, run_command, wait_until};

const VECTORS: &str = include_str!("../../../splitpass-import/tests/data/hashes.jsonl");
const PASSWORD: &str = "weak";
/// Two hashes with one salt, of [`PASSWORD`] and of `other`, and one of `other` with another salt.
const HASH: &str = "$2b$04$BviH/3gjjarGgcIH7Vnqw.RsKWzsiBGjP4T/KStWU4pSUrj3LimHW";
const SAME_SALT_HASH: &str = "$2b$04$BviH/3gjjarGgcIH7Vnqw.4Y.KbKnxQV5/J9jVJEDPkVOLdIYhx6G";
const OTHER_HASH: &str = "$2b$04$3xMcZpsVbRj2/OiODUebSuE1wA5vXOoAHvkjqjaYmiQ1P8.moSG4.";

/// A cluster with closed sign-up and the default Argon2 profile, and a provider's files.
struct Provider {
    cluster: TestCluster,
    key_path: String,
    table_path: String,
}

impl Provider {
    fn start() -> Self {
        Self::start_with(ClusterOptions::default())
    }

    fn start_with(options: ClusterOptions) -> Self {
        Self::start_with_exemption(options, "127.0.0.0/8")
    }

    fn start_with_exemption(mut options: ClusterOptions, provider_network: &str) -> Self {
        // Without the exemption, these limits would admit one row a second.
        options.node_template.extend(toml::toml! {
            [rate_limit]
            enabled = true
            starts_per_second = 1
            connections_per_second = 1
            burst_seconds = 1
            providers = [provider_network]
        });
        options.settings.sign_up = SignUp::Grant;
        options.settings.argon2_profiles = vec![Argon2Profile::DEFAULT];
        options.settings.min_password_length = 100;
        let cluster = TestCluster::start_with(options);
        let [key_path, table_path] =
            ["migration.key", "table"].map(|name| cluster.build_path(name));
        Self { cluster, key_path, table_path }
    }

    fn build_import_command(&self, path: &str) -> Command {
        let mut command = self.cluster.build_command(&["import", path, "--json"]);
        command.args(["--migration-key", &self.key_path, "--table", &self.table_path]);
        command.arg("--registrar-key").arg(self.cluster.get_directory().0.join("registrar.key"));
        command
    }

    fn write_input(&self, text: &str) -> String {
        let path = self.cluster.build_path("users");
        fs::write(&path, text).unwrap();
        path
    }

    fn import_text(&self, text: &str) -> CommandOutput {
        run_command(&mut self.build_import_command(&self.write_input(text)), "")
    }

    fn check_password(&self, id: &str, password: &str, options: &[&str]) -> CommandOutput {
        let files = ["--migration-key", &self.key_path, "--table", &self.table_path];
        self.cluster.run_client(&[&["check-legacy", id], &files[..], options].concat(), &[password])
    }

    fn try_open_accounts(&self) -> Option<LegacyAccounts> {
        let config = ClientConfig { timeout: splitpass_testkit::TIMEOUT, ..Default::default() };
        let client = create_client(self.cluster.read_cluster(), config).with_storage(None);
        let key = MigrationKey::parse(&fs::read_to_string(&self.key_path).ok()?).unwrap();
        LegacyAccounts::open(&client, key, self.table_path.as_ref()).ok()
    }

    fn read_key(&self) -> SymmetricKey {
        parse_migration_key(&fs::read_to_string(&self.key_path).unwrap()).unwrap()
    }

    /// Returns the username and the password of a legacy account, as the guide specifies them.
    fn derive_account(&self, id: &str, hash: &str) -> [String; 2] {
        let key = self.read_key();
        let row_key = &key.compute_mac("splitpass/1/legacy-row", &[id.as_bytes()]).0[..16];
        let password_parts = [row_key, &hash.as_bytes()[29..]];
        [
            key.compute_mac("splitpass/1/legacy-username", &[row_key]).to_string(),
            key.compute_mac("splitpass/1/legacy-password", &password_parts).to_string(),
        ]
    }
}

fn build_csv(ids: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    ids.into_iter().fold("id,hash\n".to_owned(), |text, id| format!("{text}{id},{HASH}\n"))
}

fn build_summary([imported, existing, moved, rejected]: [usize; 4]) -> Value {
    json!({
        "imported_count": imported,
        "existing_count": existing,
        "moved_count": moved,
        "rejected_count": rejected,
    })
}

#[test]
fn every_format_and_every_refused_name_or_password_has_a_way_in() {
    let provider = Provider::start();
    provider.cluster.kill_operator(2);
    let mut command = provider.build_import_command(&provider.write_input(VECTORS));
    let output = run_command(command.arg("--digest-length=16"), "").assert_success();
    assert_eq!(output.parse_json(), build_summary([VECTORS.lines().count(), 0, 0, 0]));
    provider.cluster.start_operators(&[2]);
    for line in VECTORS.lines() {
        let vector: Value = serde_json::from_str(line).unwrap();
        let [id, password] = ["id", "password"].map(|name| vector[name].as_str().unwrap());
        provider.check_password(id, password, &[]).assert_result("ok");
        provider
            .check_password(id, &format!("!{password}"), &[])
            .assert_result("invalid_credentials");
    }
    // The bytes are hashed as typed, without Splitpass's normalization.
    let id = "pyca/bcrypt, combining accent";
    provider.check_password(id, "Zoë", &[]).assert_result("invalid_credentials");
}

/// The hashes of Firebase and of ASP.NET Identity are those projects' published test vectors.
/// Python's `hashlib` and `argon2-cffi` computed the ones in Keycloak's format.
#[test]
fn exports_of_other_systems_are_imported_as_they_are() {
    let provider = Provider::start();
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../splitpass-import/tests/data");
    let mut command = provider.build_import_command(&format!("{directory}/firebase.json"));
    run_command(&mut command, "").assert_error("line 2 to line 9: `hash` names no algorithm");
    let mut command = provider.build_import_command(&format!("{directory}/keycloak.json"));
    run_command(&mut command, "").assert_error("line 20: `credentials.otp` is a second factor");
    provider.check_password("keycloak-1", PASSWORD, &[]).assert_result("invalid_credentials");
    let provider = Provider::start();
    for (name, ids, password) in [
        ("firebase.json", &["firebase-1"][..], "user1password"),
        ("firebase.csv", &["firebase-2"], "user1password"),
        ("asp-net.csv", &["asp-2", "asp-3"], "my password"),
        ("keycloak.json", &["keycloak-1", "keycloak-2", "keycloak-3"], PASSWORD),
    ] {
        let mut command = provider.build_import_command(&format!("{directory}/{name}"));
        command.arg(format!("--firebase-hash-config={directory}/firebase-hash-config.txt"));
        command.arg("--ignore-columns=credentials.otp");
        let output = run_command(&mut command, "").assert_success();
        assert_eq!(output.parse_json(), build_summary([ids.len(), 0, 0, 0]));
        for id in ids {
            provider.check_password(id, password, &[]).assert_result("ok");
            provider.check_password(id, "other", &[]).assert_result("invalid_credentials");
        }
    }
}

#[test]
fn a_repetition_with_another_firebase_signer_key_is_no_success() {
    let provider = Provider::start();
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../splitpass-import/tests/data");
    let correct_path = format!("{directory}/firebase-hash-config.txt");
    let text = fs::read_to_string(&correct_path).unwrap();
    let wrong_path = provider.write_input(&text.replace("key: j", "key: k"));
    let import_with_config = |path: &str| {
        let mut command = provider.build_import_command(&format!("{directory}/firebase.csv"));
        run_command(command.args(["--firebase-hash-config", path]), "")
    };
    import_with_config(&wrong_path).assert_success();
    import_with_config(&correct_path).assert_error("already imported with another hash");
}

#[test]
fn bad_rows_are_named_and_all_others_are_imported() {
    let provider = Provider::start();
    let costly_hash = HASH.replace("$04$", "$31$");
    let output = provider.import_text(&format!(
        "id,hash\nal,{HASH}\nal,{SAME_SALT_HASH}\nal,{OTHER_HASH}\nal,{HASH}\n\
         AL,{OTHER_HASH}\nbo,hunter2\ncy,{costly_hash}\n,{HASH}\ndi,{HASH}\n"
    ));
    let output = output.assert_error("5 of the rows were not imported");
    assert_eq!(output.parse_json(), build_summary([3, 1, 0, 5]));
    for expected in [
        "line 3: `id` was already imported with another hash",
        "line 4: `id` was already imported with another hash",
        "line 7: `hash` is not a bcrypt",
        "line 8: `hash` has bcrypt cost 31",
        "line 9: `id` is missing",
    ] {
        assert!(output.stderr.contains(expected), "expected {expected:?} in {output:?}");
    }
    assert!(!output.stderr.contains("hunter2") && !output.stderr.contains(&HASH[29..]));
    for (id, password) in [("al", PASSWORD), ("AL", "other"), ("di", PASSWORD)] {
        provider.check_password(id, password, &[]).assert_result("ok");
    }
    // A later file whose row differs only in the digest.
    provider.import_text(&format!("id,hash\nal,{SAME_SALT_HASH}\n")).assert_error("line 2: `id`");
    provider.check_password("al", "other", &[]).assert_result("invalid_credentials");
}

#[test]
fn a_rejected_row_keeps_its_id_from_later_rows() {
    let provider = Provider::start();
    let output = provider.import_text(&format!("id,hash\nal,md5\nbo,\nal,{HASH}\nbo,{HASH}\n"));
    let output = output.assert_error("line 4: an earlier row with this `id` was rejected");
    assert_eq!(output.parse_json(), build_summary([0, 0, 0, 4]));
}

#[test]
fn a_copy_of_the_table_has_the_rows_that_were_imported_beside_a_service() {
    let mut provider = Provider::start();
    provider.import_text(&build_csv(["al"])).assert_success();
    let accounts = provider.try_open_accounts().unwrap();
    assert!(accounts.is_pending("al").unwrap());
    provider.import_text(&build_csv(["bo"])).assert_success();
    let copy_path = provider.cluster.build_path("copy");
    fs::copy(std::mem::replace(&mut provider.table_path, copy_path.clone()), copy_path).unwrap();
    provider.check_password("bo", PASSWORD, &[]).assert_result("ok");
}

#[tokio::test]
async fn a_reader_of_the_table_does_not_prevent_the_deletion_of_a_legacy_account() {
    let provider = Provider::start();
    provider.import_text(&build_csv(["al"])).assert_success();
    let old_table = fs::read(&provider.table_path).unwrap();
    let accounts = provider.try_open_accounts().unwrap();
    let deletion_key = accounts.check_password("al", PASSWORD.as_bytes()).await.unwrap();
    let reader = rusqlite::Connection::open(&provider.table_path).unwrap();
    reader.execute_batch("BEGIN; SELECT count(*) FROM moved").unwrap();
    let error = accounts.delete_account("al", Some(&deletion_key)).await.unwrap_err();
    assert!(error.to_string().contains("delays the erasure"), "{error}");
    drop((accounts, reader));
    fs::write(&provider.table_path, old_table).unwrap();
    provider.check_password("al", PASSWORD, &[]).assert_result("invalid_credentials");
}

#[test]
fn an_argon2_digest_that_is_cut_to_a_usual_length_is_rejected() {
    let provider = Provider::start();
    // One cut in four leaves a last symbol that can also end the base64 of 32 bytes.
    let build_row = |(id, last_symbol): (usize, char)| {
        format!("{id};$argon2id$v=19$m=8,t=1,p=1$c2FsdHNhbHQ${}{last_symbol}\n", "x".repeat(42))
    };
    let rows: String = "AEBI".chars().enumerate().map(build_row).collect();
    let mut command =
        provider.build_import_command(&provider.write_input(&format!("id;hash\n{rows}al;{HASH}")));
    let output = run_command(&mut command, "").assert_error("line 2: `hash` has a digest of 32");
    assert_eq!(output.parse_json(), build_summary([1, 0, 0, 4]));
    let output = run_command(command.arg("--digest-length=32"), "").assert_error("line 4: `hash`");
    assert_eq!(output.parse_json(), build_summary([3, 1, 0, 1]));
}

/// A 64-byte digest of [`PASSWORD`], whose first 43 symbols are also the base64 of 32 bytes.
const LONG_ARGON2_HASH: &str = "$argon2id$v=19$m=1024,t=2,p=1$7SQ40+pPqWmHrvL4cINLsg$\
    LPTqvXkotvQP/PZhVJx6+COiB14GINK1HTgyeMDHdVEGjWQBON41UqJ3abNFXcCEMD6RIudBIoSbJpnKj96aGA";

#[test]
fn a_complete_argon2_hash_replaces_its_truncated_import() {
    for is_change_ticket_required in [false, true] {
        let mut options = ClusterOptions::default();
        options.settings.tickets.get_or_insert_default().require_change = is_change_ticket_required;
        let provider = Provider::start_with(options);
        let import_hash = |hash: &str| provider.import_text(&format!("id;hash\nal;{hash}"));
        import_hash(&LONG_ARGON2_HASH[..LONG_ARGON2_HASH.len() - 43]).assert_success();
        import_hash(&LONG_ARGON2_HASH.replace("LPTq", "APTq")).assert_error("another hash");
        for counts in [[1, 0, 0, 0], [0, 1, 0, 0]] {
            let output = import_hash(LONG_ARGON2_HASH).assert_success();
            assert_eq!(output.parse_json(), build_summary(counts));
            provider.check_password("al", PASSWORD, &[]).assert_result("ok");
        }
    }
}

#[test]
#[should_panic(expected = "two spellings of an id are two users")]
fn known_issue_id_whose_apostrophe_an_editor_replaced_is_the_same_user() {
    let provider = Provider::start();
    let summary = provider.import_text(&build_csv(["o'brien", "o\u{2019}brien"])).parse_json();
    assert_eq!(summary["imported_count"], 1, "two spellings of an id are two users");
}

#[test]
fn the_providers_files_do_not_depend_on_the_password() {
    let provider = Provider::start();
    let text = build_csv(["alice@example.com"]);
    provider.import_text(&text).assert_success();
    let table = rusqlite::Connection::open(&provider.table_path).unwrap();
    let read_rows = || {
        let query = "SELECT group_concat(hex(key) || parameters || line) FROM pending";
        table.query_one(query, [], |row| row.get::<_, String>(0)).unwrap()
    };
    let key = provider.read_key().compute_mac("splitpass/1/legacy-row", &[b"alice@example.com"]);
    let parameters = format!(r#"{{"algorithm":"bcrypt","cost":4,"salt":"{}"}}"#, &HASH[7..29]);
    assert_eq!(read_rows(), format!("{}{parameters}2", hex::encode_upper(&key.0[..16])));
    let columns = table
        .prepare("SELECT * FROM pending")
        .unwrap()
        .column_names()
        .collect::<Vec<_>>()
        .join(" ");
    assert_eq!(columns, "key parameters source line");

    // So a test needs the cluster, and with two operators the correct password has no verdict.
    provider.check_password("alice@example.com", PASSWORD, &[]).assert_result("ok");
    [1, 2, 3].into_iter().for_each(|operator| provider.cluster.kill_operator(operator));
    for password in [PASSWORD, "wrong"] {
        let output = provider.check_password("alice@example.com", password, &["--timeout", "1"]);
        output.assert_result("unavailable");
    }
}

#[test]
fn a_leaked_hash_is_not_a_password_and_guesses_count_against_the_limit() {
    let provider = Provider::start();
    provider.import_text(&build_csv(["alice", "bob"])).assert_success();
    for guess in [HASH, &HASH[29..]] {
        provider.check_password("alice", guess, &[]).assert_result("invalid_credentials");
        provider.cluster.login("alice", &guess.repeat(2)).assert_result("invalid_credentials");
    }
    let count_guesses = |id| {
        let is_answered = |index: &u32| {
            provider.check_password(id, &index.to_string(), &[]).get_string("result") != "throttled"
        };
        (0..100).take_while(is_answered).count()
    };
    let limit = provider.cluster.read_cluster().get_settings().guess_limit as usize;
    for id in ["bob", "unknown"] {
        assert!((limit / 2..=5 * limit / 3).contains(&count_guesses(id)), "{id}");
    }
    provider.check_password("bob", PASSWORD, &[]).assert_result("throttled");
}

#[tokio::test]
async fn only_the_providers_client_omits_argon2() {
    let provider = Provider::start();
    let cluster = provider.cluster.read_cluster();
    provider.import_text(&build_csv(["alice"])).assert_success();
    let [username, password] = provider.derive_account("alice", HASH);
    let config = ClientConfig { timeout: splitpass_testkit::TIMEOUT, ..Default::default() };
    let (client, request) = (create_client(cluster, config).with_storage(None), Default::default());
    let result = client.login(&username, &password, &request, Default::default()).await;
    assert_eq!(result.err(), Some(ClientError::InvalidCredentials));
    let client = client.for_legacy_accounts();
    client.login(&username, &password, &request, Default::default()).await.unwrap();
}

#[tokio::test]
async fn deletion_needs_the_registrar_key_where_change_tickets_are_required() {
    let mut options = ClusterOptions::default();
    options.settings.tickets.get_or_insert_default().require_change = true;
    let provider = Provider::start_with(options);
    provider.import_text(&build_csv(["alice", "bob"])).assert_success();
    let old_table = fs::read(&provider.table_path).unwrap();
    let key_path = provider.cluster.get_directory().get_registrar_key_path();
    let options = ["--delete", "--registrar-key", key_path.to_str().unwrap()];
    provider.check_password("bob", PASSWORD, &options).assert_result("ok");
    let accounts = provider.try_open_accounts().unwrap();
    let deletion_key = accounts.check_password("alice", PASSWORD.as_bytes()).await.unwrap();
    let error = accounts.delete_account("alice", Some(&deletion_key)).await.unwrap_err();
    assert!(error.to_string().contains("requires a ticket"), "{error}");

    let text = fs::read_to_string(&key_path);
    let accounts = accounts.with_registrar_key(parse_registrar_key(&text.unwrap()).unwrap());
    accounts.delete_account("alice", Some(&deletion_key)).await.unwrap();
    drop(accounts);
    fs::write(&provider.table_path, old_table).unwrap();
    provider.check_password("alice", PASSWORD, &[]).assert_result("invalid_credentials");
}

#[tokio::test]
async fn no_import_revives_the_password_of_a_user_who_has_moved() {
    let provider = Provider::start();
    let text = build_csv(["deleted", "interrupted", "waiting"]);
    provider.import_text(&text).assert_success();
    let old_table = fs::read(&provider.table_path).unwrap();
    let accounts = provider.try_open_accounts().unwrap();
    let deletion_key = accounts.check_password("deleted", PASSWORD.as_bytes()).await.unwrap();
    for _ in 0..2 {
        accounts.delete_account("deleted", Some(&deletion_key)).await.unwrap();
    }
    // A crash lost the deletion key. Another user was removed before the import reached the row.
    accounts.delete_account("interrupted", None).await.unwrap();
    accounts.delete_account("removed", None).await.unwrap();
    let output = provider.import_text(&format!("{text}removed,{HASH}\n")).assert_success();
    assert_eq!(output.parse_json(), build_summary([0, 1, 3, 0]));
    for id in ["deleted", "interrupted", "removed"] {
        assert!(!accounts.is_pending(id).unwrap());
        let result = accounts.check_password(id, PASSWORD.as_bytes()).await;
        assert!(matches!(result, Err(Error::Client(ClientError::InvalidCredentials))), "{id}");
    }
    drop(accounts);

    // The cluster remembers a deletion that an old or a new table does not.
    for table in [old_table, Vec::new()] {
        fs::write(&provider.table_path, table).unwrap();
        let output = provider.import_text(&build_csv(["waiting", "deleted"])).assert_success();
        assert_eq!(output.parse_json(), build_summary([0, 1, 1, 0]));
        provider.check_password("deleted", PASSWORD, &[]).assert_result("invalid_credentials");
    }
    provider.check_password("waiting", PASSWORD, &["--delete"]).assert_result("ok");
    provider.check_password("waiting", PASSWORD, &[]).assert_result("invalid_credentials");
}

#[tokio::test]
async fn a_killed_import_resumes_and_locks_nobody_out() {
    const ROW_COUNT: usize = 600;
    let provider = Provider::start();
    let path = provider.write_input(&build_csv(0..ROW_COUNT));
    let count_pending = || {
        let accounts = provider.try_open_accounts().map(|it| it.with_decoy_fraction(0.0));
        let is_pending = |id: &usize| {
            accounts.as_ref().is_some_and(|it| it.is_pending(&id.to_string()).unwrap())
        };
        (0..ROW_COUNT).filter(is_pending).count()
    };
    // The input never ends, so the import is certainly killed with rows that it has not recorded.
    let mut command = provider.build_import_command("/dev/stdin");
    command.arg("--concurrency=16").stdin(Stdio::piped()).stderr(Stdio::null());
    let mut child = command.spawn().unwrap();
    let mut input = child.stdin.take().unwrap();
    input.write_all(build_csv(0..ROW_COUNT / 2).as_bytes()).unwrap();
    wait_until("the table has a row", || {
        input.write_all(&[b",\n".repeat(32 << 10), b"x,y\n".to_vec()].concat()).unwrap();
        count_pending() > 0
    });
    child.kill().unwrap();
    child.wait().unwrap();

    provider.cluster.kill_operator(5);
    let run_import = || run_command(&mut provider.build_import_command(&path), "").assert_success();
    let summary = run_import().parse_json();
    assert!(summary["existing_count"].as_u64() > Some(0), "{summary}");
    assert_eq!(count_pending(), ROW_COUNT);
    let accounts = provider.try_open_accounts().unwrap();
    for id in 0..ROW_COUNT {
        accounts.check_password(&id.to_string(), PASSWORD.as_bytes()).await.unwrap();
    }
    // The same file needs no operator for the rows that the table has.
    provider.cluster.kill_all();
    assert_eq!(run_import().parse_json(), build_summary([0, ROW_COUNT, 0, 0]));
}

#[test]
fn unknown_ids_get_a_stable_pseudorandom_report() {
    let provider = Provider::start();
    provider.import_text(&build_csv(["alice"])).assert_success();
    let list_pending = |fraction| -> Vec<_> {
        let accounts = provider.try_open_accounts().unwrap().with_decoy_fraction(fraction);
        assert!(accounts.is_pending("alice").unwrap());
        (0..2000).filter(|id| accounts.is_pending(&id.to_string()).unwrap()).collect()
    };
    let (half, tenth) = (list_pending(0.5), list_pending(0.1));
    assert_eq!(half, list_pending(0.5));
    assert!((850..1150).contains(&half.len()) && (110..290).contains(&tenth.len()));
    assert!(tenth.iter().all(|id| half.contains(id)));
    // The hash of an unknown id uses another row's salt, and that row's password gives no access.
    provider.check_password("unknown", PASSWORD, &[]).assert_result("invalid_credentials");
}

#[test]
fn a_table_opens_only_with_its_key() {
    let provider = Provider::start();
    let text = build_csv(["alice"]);
    provider.check_password("alice", PASSWORD, &[]).assert_result("invalid_input");
    provider.import_text(&text).assert_success();
    let other_key = MigrationKey::generate(&mut rand::rng()).expose_text();
    fs::write(&provider.key_path, &*other_key).unwrap();
    provider.import_text(&text).assert_error("another migration key or cluster");
    provider.check_password("alice", PASSWORD, &[]).assert_result("invalid_input");
    fs::remove_file(&provider.key_path).unwrap();
    provider.import_text(&text).assert_error("migration.key");
    assert!(!fs::exists(&provider.key_path).unwrap());
}

#[test]
fn import_names_each_operator_that_rate_limits_it_once() {
    let exempt_output = Provider::start().import_text(&build_csv(0..4));
    assert!(!exempt_output.stderr.contains("rate_limit"), "{}", exempt_output.stderr);

    let provider = Provider::start_with_exemption(ClusterOptions::default(), "127.0.0.2/32");
    let stderr = provider.import_text(&build_csv(0..4)).stderr;
    let mut warnings =
        Vec::from_iter(stderr.lines().filter(|it| it.contains("rate_limit.providers")));
    warnings.sort();
    assert!(warnings.len() >= 3 && warnings.is_sorted_by(|a, b| a < b), "{stderr}");
}

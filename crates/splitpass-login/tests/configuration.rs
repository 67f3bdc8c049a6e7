//! `login.json` and `secrets.json` as people save them, and the messages for mistakes in them.

use std::fs;
use std::path::Path;
use std::process::Command;

const CONFIG: &str = r#"{
  "origin": "https://login.example",
  "mail": { "url": "smtps://user:hunter2@mail.example", "from": "login@example.com" },
  "clients": [{ "client_id": "shop", "client_secret": "hunter2", "redirect_uris": ["https://a.example/"] }]
}
"#;

/// Returns the command's standard error if it fails.
fn run_command(directory: &Path, name: &str) -> std::io::Result<Option<String>> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_splitpass-login"));
    let output = command.arg(name).current_dir(directory).output()?;
    Ok((!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into_owned()))
}

#[test]
fn a_byte_order_mark_and_crlf_change_nothing() -> std::io::Result<()> {
    let directory = tempfile::tempdir()?;
    let save_on_windows = |name: &str, text: &str| {
        fs::write(directory.path().join(name), format!("\u{feff}{}", text.replace('\n', "\r\n")))
    };
    save_on_windows("login.json", CONFIG)?;
    assert_eq!(run_command(directory.path(), "create-secrets")?, None);
    save_on_windows("secrets.json", &fs::read_to_string(directory.path().join("secrets.json"))?)?;
    // The cluster's file is read after both.
    let message = run_command(directory.path(), "serve")?.unwrap();
    assert!(message.contains("cannot read") && message.contains("cluster.json"), "{message}");
    Ok(())
}

#[test]
fn a_message_names_the_cause_and_no_secret() -> std::io::Result<()> {
    let directory = tempfile::tempdir()?;
    let config_path = directory.path().join("login.json");
    fs::write(&config_path, CONFIG)?;
    assert_eq!(run_command(directory.path(), "create-secrets")?, None);
    let client = CONFIG.split_once("[{").unwrap().1.rsplit_once("}]").unwrap().0;
    for (old_text, new_text, expected) in [
        ("\"origin\"", "\"orign\"", "login.json is invalid: orign: unknown field `orign`"),
        ("login.example\"", "login.example/\"", "origin: expected https://HOST, without a path"),
        ("https://login", "http://login", "origin: expected https://HOST"),
        ("\"mail\"", "\"port\": \"hunter2\", \"mail\"", "port: invalid type: string"),
        ("smtps:", "https:", "mail.url: expected an smtp: or smtps: URL"),
        ("smtps://", "://", "mail.url: relative URL without a base"),
        ("\"hunter2\",", "\"hunter2\",,", "at line 4 column"),
        ("\"mail\"", "\"trustedProxies\": [\"proxy\"], \"mail\"", "trustedProxies[0]: expected"),
        ("}]", &format!("}}, {{{client}}}]"), "two clients have the client_id shop"),
        ("https://a.example/", "a.example", "the client shop is invalid: redirect_uris[0]"),
    ] {
        fs::write(&config_path, CONFIG.replacen(old_text, new_text, 1))?;
        let message = run_command(directory.path(), "serve")?.unwrap();
        assert!(message.contains(expected) && !message.contains("hunter2"), "{message}");
    }
    fs::write(&config_path, [b"\xff\xfe", &b"{\0}\0"[..]].concat())?;
    assert!(run_command(directory.path(), "serve")?.unwrap().contains("valid UTF-8"));
    Ok(())
}

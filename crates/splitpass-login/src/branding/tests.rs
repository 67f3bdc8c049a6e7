use http::header::ACCEPT_LANGUAGE;
use serde_json::json;

use super::*;
use crate::languages::Languages;

fn read_branding(languages: &[&str], files: &[(&str, &[u8])]) -> anyhow::Result<Branding> {
    let directory = tempfile::tempdir()?;
    for (name, contents) in files {
        let path = directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap())?;
        std::fs::write(path, contents)?;
    }
    let config = json!({
        "origin": "https://login.example.com",
        "name": "A & <B>",
        "mail": { "url": "smtp://localhost", "from": "a@example.com" },
        "clients": [],
        "languages": languages,
        "brandingDirectory": ".",
    });
    Branding::read(&Config::parse(&config.to_string(), directory.path())?)
}

#[test]
fn each_built_in_catalog_has_each_key() {
    for index in 0..CATALOG_NAMES.len() {
        let english = Catalog::parse(BUILT_IN_CATALOGS[0].1[index]).unwrap();
        for (tag, sources) in BUILT_IN_CATALOGS {
            let catalog = Catalog::parse(sources[index]).unwrap();
            catalog.check_against(&english).unwrap();
            let missing_keys: Vec<_> =
                english.list_keys().filter(|key| !catalog.list_keys().contains(key)).collect();
            assert_eq!(missing_keys, [""; 0], "locales/{tag}/{}", CATALOG_NAMES[index]);
        }
    }
}

#[test]
fn each_mistake_gets_a_message_that_names_its_cause() {
    let (page, nested) = ("locales/en/page.ftl", format!("log-in = {}", "{".repeat(100_000)));
    let cases: [(&str, &[u8], &str); 23] = [
        ("styles.css", b"", "styles.css has no use. Expected logo.TYPE"),
        ("locales/en.ftl", b"", "locales/en.ftl has no use"),
        ("locales/fr/page.ftl", b"", "the key languages does not list fr"),
        ("logo.svg", b"", "logo.svg is empty"),
        ("logo.png", &[0; (1 << 20) + 1], "logo.png exceeds 1048576 bytes"),
        ("style.css", b"a { background: url('images/a.png') }", "url(images/a.png) is no image"),
        ("style.css", b"a { background: URL(https://example.com/a.png) }", "security policy"),
        ("style.css", b"@import 'a.css';", "style.css: @import is not supported"),
        (page, b"log-in = Gr\xfc\xdfe", "locales/en/page.ftl is not in UTF-8"),
        (page, b"l\0o\0g\0", "locales/en/page.ftl is not in UTF-8"),
        (
            page,
            b"log-in = A\r\n\r\nlog-out = { $a\r\n\r\n",
            "page.ftl: line 3: Fluent syntax error",
        ),
        (page, b"log-in: A", "page.ftl: line 1: Fluent syntax error"),
        (page, b"login = A", "login is not a known key. The most similar is log-in"),
        (page, b"log-in = A\nlog-in = B", "log-in is defined twice"),
        (page, b"log-in = { $email }", "log-in has no variable $email, only $service"),
        (page, b"log-in = {service}", "{ service } is neither a variable, as $service"),
        (page, b"log-in = { -brand }", "log-in uses the term -brand, which is not defined"),
        (page, b"-a = { -a }", "-a: a term cannot use another term"),
        (page, b"reset-key-next = Wait.", "reset-key-next must contain { $link }"),
        (page, nested.as_bytes(), "braces are open"),
        ("mail.txt", b"{{ text }}", "mail.txt omits {{ link }}"),
        ("mail.html", b"{{ link }}\n{{ txt }}", "(in mail.html:2)"),
        ("mail.html", b"{% if link %}", "syntax error"),
    ];
    for (name, contents, expected) in cases {
        let error = read_branding(&["en"], &[(name, contents)]).err().expect(expected);
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
    for (languages, expected) in [
        (&["fr"][..], "lists fr, but brandingDirectory has no locales/fr/page.ftl"),
        (&["de_AT"], "de_AT is not a tag"),
        (&[], "expected one or more distinct tags"),
    ] {
        let error = read_branding(languages, &[]).err().expect(expected);
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

#[test]
fn a_region_overrides_its_language_and_html_escapes_texts() {
    let catalog = "\u{feff}-brand = <i>\r\nlogin-text = Servus { -brand }\r\n";
    let files: [(&str, &[u8]); 3] = [
        ("locales/de-AT/mail.ftl", catalog.as_bytes()),
        ("mail.html", b"{{ service }} {{ text }} {{ link }}"),
        (".git/HEAD", b""),
    ];
    let branding = read_branding(&["en", "de-AT"], &files).unwrap();
    let mail = branding.render_mail(Template::Login, Some("de-AT"), Some("L")).unwrap();
    assert_eq!(mail.subject, "A & <B>: Bestätigen Sie, dass Sie es sind");
    assert!(mail.text.starts_with("Servus <i>\n\nL\n\nDer Link"), "{}", mail.text);
    assert_eq!(mail.html.unwrap(), "A &amp; &lt;B&gt; Servus &lt;i&gt; L");
    let mail = branding.render_mail(Template::Login, Some("fr"), None).unwrap();
    assert_eq!(mail.subject, "A & <B>: Confirm that it is you");
}

#[test]
fn a_comment_ends_at_each_kind_of_line_break() {
    for line_break in ["\n", "\r\n", "\r"] {
        let catalog = Catalog::parse(&["# A", "a = B", "b = C"].join(line_break)).unwrap();
        assert_eq!(catalog.list_keys().collect_vec(), ["a", "b"], "{line_break:?}");
    }
}

#[test]
fn accept_language_selects_by_weight_and_prefix() {
    let tags = ["en", "de", "de-CH", "pt-BR"].map(str::to_owned);
    let languages = Languages::try_from(tags.to_vec()).unwrap();
    for (header, expected) in [
        ("de-AT,en;q=0.9", Some("de")),
        ("DE-ch-1996", Some("de-CH")),
        ("en;q=0.5, fr, de ; q=0.8", Some("de")),
        ("pt-PT", Some("pt-BR")),
        ("de;q=0, fr", None),
        ("de;q=NaN,*,,;", None),
    ] {
        let headers = [(ACCEPT_LANGUAGE, header.parse().unwrap())].into_iter().collect();
        assert_eq!(languages.find_accepted(&headers), expected, "{header}");
    }
}

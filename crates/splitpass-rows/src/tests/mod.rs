mod access;
mod factors;
mod list;

use std::time::Duration;

use proptest::prelude::*;

use super::*;

const COLUMNS: &[Column] = &[Column::Id, Column::Hash];
const HASH: &str = "$argon2id$v=19$m=8,t=1,p=1$salt$digest";

/// 2027-01-15 08:00:00 UTC
const UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);

fn build_rules(ignored_columns: &[&str]) -> AccessRules {
    let ignored_columns = ignored_columns.iter().map(ToString::to_string).collect();
    AccessRules { ignored_columns, unix_time: UNIX_TIME, imports_factors: false }
}

/// `#` in `text` stands for [`HASH`].
fn read_rows(text: &str) -> Vec<([u64; 2], Fields)> {
    read_bytes(text.replace('#', HASH).as_bytes()).expect("the format is known")
}

fn read_bytes(bytes: &[u8]) -> io::Result<Vec<([u64; 2], Fields)>> {
    let mut reader = RowReader::new(bytes, COLUMNS, build_rules(&["x"]))?;
    let rows = std::iter::from_fn(|| reader.read_row().transpose());
    rows.map(|row| row.map(|row| (row.lines, row.fields))).collect()
}

fn build_row(line: u64, id: &str) -> ([u64; 2], Fields) {
    ([line; 2], Ok(vec![id.to_owned(), HASH.to_owned()]))
}

#[test]
fn exported_files_give_the_same_rows() {
    let expected = [build_row(0, "007").1, build_row(0, "Zoë B").1];
    for text in [
        "id,hash\n007,\"#\"\nZoë B,\"#\"\n",
        "\u{feff}ID,Hash\r\n007,#\r\n\r\n,\r\nZoë B,#",
        "sep=;\rhash;name;id\r#;a,b;007\r#;\"two\rlines\";Zoë B\r",
        "Users, exported today\n\nid\thash\t\n007\t#\t\nid\thash\t\nZoë B\t#\t\n",
        " id | hash \n 007 | # \n Zoë B | # \n",
        "\"hash\", \"id\"\n#, \"007\"\n\"#\", \"Zoë B\",\n",
        "{\"id\":\"007\",\"hash\":\"#\",\"x\":[{}]}\r\n\n\u{feff}{\"HASH\":\"#\",\"Id\":\"Zo\\u00eb B\"}",
        "[{\"id\":\"007\",\"hash\":\"#\"},\n{\"id\":\"Zoë B\",\"hash\":\"#\"}]\n",
        "{\"n\":2,\"users\": [{\"localId\":\"007\",\"passwordHash\":\"#\"},{\"id\":\"Zoë B\",\"hash\":\"#\"}],\"x\":null}",
        "_id,id,Password Hash\nx,007,#\ny,Zoë B,#\n",
        "Id,UserName,PasswordHash\n007,a|b;c,#\nZoë B,,#\n",
    ] {
        let fields: Vec<_> = read_rows(text).into_iter().map(|row| row.1).collect();
        assert_eq!(fields, expected, "{text:?}");
    }
    let utf16 = format!("\u{feff}id\thash\r\nZoë B\t{HASH}\r\n");
    let bytes: Vec<_> = utf16.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read_bytes(&bytes).expect("reads"), [build_row(2, "Zoë B")]);
}

#[test]
fn each_bad_csv_row_is_named_and_the_next_is_read() {
    let long = "x".repeat(MAX_ROW_BYTES);
    let text = format!(
        "id,hash,name\r\n\r\n,#,\r\n1,,\r\n2,#\r\n1.2E+11,#,\r\n3,#,{long}\r\n4,#,a,b\r\n5,#,\"a\r\nb\"\r\n6,#,"
    );
    let expected = [
        ([3, 3], Err(FormatError::Missing("id"))),
        ([4, 4], Err(FormatError::Missing("hash"))),
        // The hash's own commas are counted, so it is cut short, and its parser rejects it.
        ([5, 5], Ok(vec!["2".to_owned(), "$argon2id$v=19$m=8,t=1".to_owned()])),
        ([6, 6], Err(FormatError::FloatingPointId)),
        ([7, 7], Err(FormatError::TooLong)),
        ([8, 8], Err(FormatError::FieldCount { expected: 3, actual: 4 })),
        ([9, 10], build_row(0, "5").1),
        build_row(11, "6"),
    ];
    assert_eq!(read_rows(&text), expected);
    let rows = read_bytes(b"id,hash,name\nZo\xeb,x,\n1,x,Zo\xeb\n").expect("reads");
    assert_eq!(rows[0].1, Err(FormatError::Encoding("id")));
    assert!(rows[1].1.is_ok());
    let rows = read_rows("id,hash\n1001.0,#\n7\0,#\nv1.0,#\n");
    assert_eq!(rows[0].1, Err(FormatError::FloatingPointId));
    assert_eq!(rows[1..], [([3, 3], Err(FormatError::Encoding("id"))), build_row(4, "v1.0")]);
}

#[test]
fn a_quotation_mark_neither_hides_nor_adds_rows() {
    let rows = read_rows("id;hash;name\n1;#;\"Al\n2;#;Bo\"\n3;#;Cy\n4;#;\"Di\n5;#;Ed\n");
    let error = Err(FormatError::UnclosedQuote);
    assert_eq!(rows, [([2, 3], error.clone()), build_row(4, "3"), ([5, 6], error)]);
}

#[test]
fn rows_whose_hash_names_no_algorithm_are_not_hidden() {
    let hash = "AAABAgMEBQYHCAkKCwwNDg+ukCEMDf0yyQ29NYubggHIVY0sdEUfdyeM+E1LtH1uJg==";
    let rows = read_rows(&format!("id,name,hash\n1,\"Al,{hash}\n2,\"Bo,{hash}\n"));
    assert_eq!(rows, [([2, 3], Err(FormatError::UnclosedQuote))]);
    let rows = read_rows(&format!("By a@example.com\n1,{hash}\nid,hash\n"));
    assert_eq!(rows, [([2, 2], Ok(vec!["1".to_owned(), hash.to_owned()]))]);
    let rows = read_rows("id,hash,address\n1,\"#\",\"1 Main St, Flat 2,\nLeeds, UK\"\n");
    assert_eq!(rows, [([2, 3], build_row(0, "1").1)]);
}

#[test]
fn each_bad_json_row_is_named_and_the_next_is_read() {
    let long = " ".repeat(MAX_ROW_BYTES + 1);
    let text = format!(
        "title\n{{\"id\":7,\"hash\":\"#\"}}\n{{\"id\":1.5,\"hash\":\"#\"}}\n{{\"id\":\"1\",\"hash\":null}}\n\
         {{\"id\":1,\"id\":2,\"hash\":\"#\"}}\n{long}\n{{\"id\":\"8\",\"hash\":\"#\"}}\n"
    );
    let expected = [
        ([1, 1], Err(FormatError::Json(2))),
        build_row(2, "7"),
        ([3, 3], Err(FormatError::NotString("id"))),
        ([4, 4], Err(FormatError::Missing("hash"))),
        ([5, 5], Err(FormatError::Repeated("id"))),
        ([6, 6], Err(FormatError::TooLong)),
        build_row(7, "8"),
    ];
    assert_eq!(read_rows(&text), expected);
}

#[test]
fn an_unknown_format_is_refused_as_a_whole() {
    for (text, expected) in [
        ("\n", "empty"),
        ("user,password\n1,x\n", "`id` and `hash`"),
        ("{\n\"id\":1,\n\"hash\":\"x\"}", "one object per line"),
        ("{\"users\":[\n{\"id\":1,\"hash\":\"x\"},\n{\"id\":2", "truncated or malformed at line 3"),
        ("{\"users\":[\n{\"id\":1,\"hash\":\"x\"}", "truncated or malformed at line 2"),
        ("{\"users\":[],\"a\":1}\n{\"users\":[]}", "line 2 follows the end"),
        ("{\"users\":[],\n\"federatedUsers\":{\"id\":1}}", "`federatedUsers` in line 2 is not"),
        ("{\"users\":[{\"id\":1,\"hash\":\"x\"}],\"n\":true,\n", "truncated or malformed"),
        ("id,hash,ID\n", "two columns"),
    ] {
        let message = read_bytes(text.as_bytes()).expect_err(text).to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn users_of_a_document_are_found_after_a_long_member_and_named_by_line() {
    let long = "x".repeat(MAX_ROW_BYTES);
    let text = format!(
        "{{\r\n\"keys\": [\"{long}\"],\r\n\"users\": [{{\r\n\"id\": 1\r\n}}, {{\"x\": \"{long}\"}},\r\n\
         {{\"id\": 2, \"hash\": \"#\"}}]}}"
    );
    let expected = [
        ([3, 5], Err(FormatError::Missing("hash"))),
        ([5, 5], Err(FormatError::TooLong)),
        build_row(6, "2"),
    ];
    assert_eq!(read_rows(&text), expected);
}

#[test]
fn minified_document_with_late_users_is_rejected_with_its_cause() {
    let long = "x".repeat(MAX_ROW_BYTES);
    let rows =
        read_rows(&format!("{{\"keys\":[\"{long}\"],\"users\":[{{\"id\":1,\"hash\":\"#\"}}]}}"));
    assert_eq!(rows, [([1, 1], Err(FormatError::TooLong))]);
    assert!(FormatError::TooLong.to_string().contains("indent"));
}

#[test]
fn every_array_of_users_in_a_document_is_read() {
    let [first, second] = [1, 2].map(|id| format!("[{{\"id\":{id},\"hash\":\"#\"}}]"));
    for members in [
        format!("\"users\":{first},\"n\":0,\n\"federatedUsers\":{second}"),
        format!("\"federatedUsers\":{first},\n\"users\":{second},\"n\":0"),
        format!("\"users\":{first},\"federatedUsers\":[],\n\"users\":{second}"),
        format!("\"federatedUsers\":null,\"users\":{first},\n\"federatedUsers\":{second}"),
        format!("\"federatedUsers\":{first},\n\"federatedUsers\":{second}"),
    ] {
        let text = format!("{{\"realm\":\"shop\",{members}}}");
        assert_eq!(read_rows(&text), [build_row(1, "1"), build_row(2, "2")], "{text}");
    }
    let rows = read_rows("{\"users\":[],\"federatedUsers\":[\n{\"id\":1,\"credentials\":[]}]}");
    assert_eq!(rows, [([2, 2], Err(FormatError::Credentials))]);
}

fn read_keycloak_user(id: &str, members: &str) -> Result<User, FormatError> {
    let text = format!(r#"{{"federatedUsers":[{{"id":"{id}",{members}}}]}}"#);
    let mut reader = UserReader::new(text.as_bytes(), build_rules(&[])).expect("opens");
    reader.read_row().expect("reads").expect("has a row").user
}

#[test]
fn federated_users_keep_their_ban() {
    for (members, expected) in [
        (r#""attributes":{"ENABLED":["false"]}"#, true),
        (r#""enabled":true,"attributes":{"ENABLED":["false"]}"#, true),
        (r#""enabled":false,"attributes":{"ENABLED":["true"]}"#, true),
        (r#""attributes":{},"attributes":{"ENABLED":["false"]}"#, true),
        (r#""attributes":{"ENABLED":["true","false"]}"#, true),
        (r#""attributes":{"ENABLED":["yes"]}"#, true),
        (r#""attributes":{"ENABLED":[""]}"#, true),
        (r#""attributes":{"ENABLED":false}"#, true),
        (r#""attributes":"{ENABLED=[false]}""#, true),
        (r#""attributes":{"ENABLED":["TRUE"]}"#, false),
        (r#""attributes":{}"#, false),
        (r#""attributes":null"#, false),
    ] {
        let user = read_keycloak_user("f:1:2", &format!(r#""email":"a@b.c",{members}"#));
        assert_eq!(user.expect("is valid").is_suspended, expected, "{members}");
    }
}

#[test]
fn federated_users_keep_their_address_and_its_verification() {
    let attributes = r#""attributes":{"EMAIL":["a@b.c"],"EMAIL_VERIFIED":["true"]}"#;
    for (members, expected) in [
        ("", ("a@b.c", true)),
        (r#""email":null,"#, ("a@b.c", true)),
        (r#""email":"a@b.c","#, ("a@b.c", true)),
        (r#""email":"other@b.c","#, ("other@b.c", false)),
        (r#""emailVerified":false,"#, ("a@b.c", false)),
    ] {
        let user = read_keycloak_user("f:1:2", &format!("{members}{attributes}"));
        let user = user.expect("is valid");
        assert!(!user.is_suspended);
        assert_eq!((&*user.email, user.is_email_verified), expected, "{members}");
    }
    // The attributes of a local user may be that user's own input.
    assert_eq!(read_keycloak_user("1", attributes), Err(FormatError::Missing("email")));
}

/// Returns a row as `firebase auth:export` writes it, which quotes no URL.
fn format_firebase_row(id: &str, photo_url: &str, disabled: &str, claims: &str) -> String {
    let (providers, rest) = (",".repeat(16), ",".repeat(25));
    format!(
        "{id},a@example.com,true,hash,salt,,{photo_url},{providers}\
         1600000000000,,+15550100,{disabled},{claims}{rest}\n"
    )
}

#[test]
fn firebase_users_keep_their_ban_whatever_their_own_text() {
    let forged_tail = format!("x{}1600000000000,,,false", ",".repeat(17));
    let hidden_tail = format!("{forged_tail},\"");
    let quoted_claims = r#""{""name"":""J \"Jess\" E"",""admin"":true,""a"":[1,true,2]}""#;
    for (photo_url, claims) in [
        ("https://example.com/w_200,h_200/a.jpg", ""),
        (&forged_tail, ""),
        (&hidden_tail, r#""{}""#),
        ("", quoted_claims),
        ("", r#"{"admin":true,"a":[1,true,2]}"#),
    ] {
        let text = [
            format_firebase_row("1", photo_url, "true", claims),
            format_firebase_row("2", "", "false", ""),
            format_firebase_row("3", photo_url, "", claims),
        ]
        .concat();
        let mut reader =
            RowReader::new(text.as_bytes(), &[Column::Id], build_rules(&[])).expect("opens");
        for (id, is_disabled) in [("1", true), ("2", false), ("3", false)] {
            let row = reader.read_row().expect("reads").expect("a row");
            assert_eq!(
                (&*row.fields.expect(&text)[0], row.is_suspended),
                (id, is_disabled),
                "{text}"
            );
        }
    }
}

#[test]
fn an_endless_input_yields_rows() {
    let input = b"id,hash\n1,x\n".chain(io::repeat(b'\n'));
    let row = RowReader::new(input, COLUMNS, build_rules(&[]))
        .expect("opens")
        .read_row()
        .expect("reads")
        .expect("a row");
    assert_eq!(row.lines, [2, 2]);
}

proptest! {
    #[test]
    fn lines_of_arbitrary_rows_ascend(body in "[,\"\r\n x{}é]{0,60}", is_csv: bool) {
        let rows = read_rows(&format!("{}\n{body}", if is_csv { "id,hash" } else { "{}" }));
        prop_assert!(rows.iter().all(|(lines, _)| lines[0] <= lines[1]));
        prop_assert!(rows.windows(2).all(|pair| pair[0].0[1] < pair[1].0[0]));
    }
}

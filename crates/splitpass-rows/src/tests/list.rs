use crate::{FormatError, ListReader};

type Entries = Vec<(u64, Result<String, FormatError>)>;

fn read_list(bytes: impl AsRef<[u8]>) -> Result<(&'static str, Entries), String> {
    let infer_name = |text: &str| (text.contains('@') && !text.contains(',')).then_some("email");
    let reader = ListReader::new(bytes.as_ref(), &["sub", "email"], infer_name);
    let mut reader = reader.map_err(|error| error.to_string())?;
    let name = reader.get_name();
    let entries = std::iter::from_fn(|| reader.read_entry().unwrap());
    Ok((name, entries.map(|entry| (entry.line, entry.value)).collect()))
}

#[test]
fn reads_lists_as_editors_and_spreadsheets_save_them() {
    let utf16 = "\u{feff}name\temail\r\nA\ta@x\r\nB\tb@x\r\n".encode_utf16();
    for bytes in [
        b"a@x\nb@x".to_vec(),
        b"\xef\xbb\xbf\"a@x\"\r\n\r\n b@x \r\n".to_vec(),
        b"email\ra@x\rb@x\r".to_vec(),
        b"sep=;\nEmail\nName;E-Mail;\n\"A, \nB\";a@x;\n;;\nName;E-Mail;\nB;b@x\n".to_vec(),
        utf16.flat_map(u16::to_le_bytes).collect(),
    ] {
        let (name, entries) = read_list(&bytes).unwrap();
        let values: Vec<_> = entries.into_iter().map(|entry| entry.1.unwrap()).collect();
        assert_eq!((name, values), ("email", vec!["a@x".to_owned(), "b@x".to_owned()]));
    }
}

#[test]
fn names_the_cause_of_each_bad_row() {
    let text = b"email,sub\nx,007\nx,\nx,1.2E+11\nx,\xe9\nx,y,1\n\"x,1\nx\",2\nx,3";
    let expected = vec![
        (2, Ok("007".to_owned())),
        (3, Err(FormatError::Missing("sub"))),
        (4, Err(FormatError::FloatingPointId)),
        (5, Err(FormatError::Encoding("sub"))),
        (6, Err(FormatError::FieldCount { expected: 2, actual: 3 })),
        (7, Err(FormatError::UnclosedQuote)),
        (9, Ok("3".to_owned())),
    ];
    assert_eq!(read_list(text), Ok(("sub", expected)));
}

#[test]
fn refuses_a_file_whose_column_is_unknown() {
    for (text, expected) in [
        ("", "`sub`, `email`"),
        ("1\n2\n", "`sub`, `email`"),
        ("sub,sub\n1,2\n", "two columns called `sub`"),
        ("PK\x03\x04", "save it as CSV"),
    ] {
        let error = read_list(text).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

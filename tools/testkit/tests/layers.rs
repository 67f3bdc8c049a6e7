//! The imports of a crate's modules follow the table in its `src/lib.rs`.

#![cfg(test)]

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Returns the index of each module's row.
fn parse_layers(root_text: &str) -> BTreeMap<&str, usize> {
    let cells =
        root_text.lines().filter_map(|line| line.strip_prefix("//! | `")?.split(" |").next());
    (cells.enumerate())
        .flat_map(|(index, cell)| cell.split(", ").map(move |name| (name.trim_matches('`'), index)))
        .collect()
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| list_files(&entry.path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

/// Returns the names that follow `crate::`, alone or in braces, outside comments.
fn list_imports(text: &str) -> Vec<&str> {
    let lines = text.lines().filter(|line| !line.trim_start().starts_with("//"));
    let paths = lines.flat_map(|line| line.split("crate::").skip(1));
    paths
        .flat_map(|path| match path.strip_prefix('{') {
            Some(names) => names.split([',', '}']).map(str::trim).collect(),
            None => Vec::from_iter(path.split([':', ';']).next()),
        })
        .collect()
}

/// `unordered_paths` are the files and directories, relative to `src`, that may import any module.
fn check_imports(crate_name: &str, unordered_paths: &[&str]) {
    let crates_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
    let directory = crates_directory.join(crate_name).join("src");
    let root_text = std::fs::read_to_string(directory.join("lib.rs")).unwrap();
    let layers = parse_layers(&root_text);
    for path in list_files(&directory) {
        let component = path.strip_prefix(&directory).unwrap().iter().next().unwrap();
        let module = component.to_str().unwrap().trim_end_matches(".rs");
        if unordered_paths.iter().any(|it| path.starts_with(directory.join(it))) {
            continue;
        }
        let layer = layers.get(module).unwrap_or_else(|| panic!("the table lacks {module}"));
        for name in list_imports(&std::fs::read_to_string(&path).unwrap()) {
            let is_allowed = name == module || layers.get(name).is_none_or(|it| it > layer);
            assert!(is_allowed, "{} imports {name}, which is not below {module}", path.display());
        }
    }
}

#[test]
fn each_module_of_the_node_imports_only_lower_ones() {
    check_imports("splitpass-node", &["lib.rs", "peer.rs", "upcalls.rs"]);
}

#[test]
fn each_module_of_the_login_service_imports_only_lower_ones() {
    // The tests of `accounts` run a whole service.
    check_imports("splitpass-login", &["lib.rs", "main.rs", "accounts/tests"]);
}

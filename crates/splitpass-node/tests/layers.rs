//! The imports of the crate's modules follow the table in `src/lib.rs`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const UNORDERED_MODULES: [&str; 3] = ["lib", "peer", "upcalls"];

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

#[test]
fn each_module_imports_only_lower_ones() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let layers = parse_layers(include_str!("../src/lib.rs"));
    for path in list_files(&directory) {
        let component = path.strip_prefix(&directory).unwrap().iter().next().unwrap();
        let module = component.to_str().unwrap().trim_end_matches(".rs");
        if UNORDERED_MODULES.contains(&module) {
            continue;
        }
        let layer = layers.get(module).unwrap_or_else(|| panic!("the table lacks {module}"));
        for name in list_imports(&std::fs::read_to_string(&path).unwrap()) {
            let is_allowed = name == module || layers.get(name).is_none_or(|it| it > layer);
            assert!(is_allowed, "{} imports {name}, which is not below {module}", path.display());
        }
    }
}

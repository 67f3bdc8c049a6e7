//! An operator directory whose files are symbolic links into another directory.

use std::fs;
use std::path::Path;

use splitpass_protocol::cluster::OperatorKeys;
use splitpass_testkit::TestCluster;

use crate::operations::{ROTATION_STEPS, administer};

const NAMES: [&str; 4] = ["operator.key", "authority.key", "keys.backup", "node-1/operator.key"];

#[test]
fn rotation_replaces_the_targets_of_links_and_deletes_their_temporary_files() {
    let cluster = TestCluster::start();
    let (directory, volume) = (cluster.get_operator_path(1), cluster.build_path("volume"));
    let build_target = |name: &str| Path::new(&volume).join(name.replace('/', "-"));
    fs::create_dir(&volume).unwrap();
    let names = NAMES.into_iter().filter(|name| directory.join(name).exists());
    let mut old_files = Vec::new();
    for name in names.collect::<Vec<_>>() {
        fs::rename(directory.join(name), build_target(name)).unwrap();
        std::os::unix::fs::symlink(build_target(name), directory.join(name)).unwrap();
        old_files.push((name, fs::read(build_target(name)).unwrap()));
    }
    // An interrupted write leaves the first, and another program the second.
    let [own_file, foreign_file] = [".operator.key.tmpAbc123", ".tmpAbc123"].map(build_target);
    [&own_file, &foreign_file].into_iter().for_each(|path| fs::write(path, "").unwrap());

    for step in ROTATION_STEPS.into_iter().chain([&["rotate", "erase"][..]]) {
        administer(&cluster, 1, step);
    }
    for (name, old_bytes) in old_files {
        assert!(directory.join(name).is_symlink(), "{name} is no longer a link");
        assert!(fs::read(build_target(name)).unwrap() != old_bytes, "{name} is unchanged");
    }
    let text = fs::read_to_string(build_target("operator.key")).unwrap();
    let mut keys = OperatorKeys::from_file_text(&text).unwrap();
    assert!(keys.get_transport_key(0).is_none() && keys.erase_retired_sealing_keys().is_empty());
    assert_eq!((own_file.exists(), foreign_file.exists()), (false, true));
}

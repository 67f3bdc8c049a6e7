//! The revision of a login record.

use super::*;

#[test]
fn revision_changes_with_each_write_of_its_row_and_not_with_attempts_or_checkpoints() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(StoreOrigin::Intact);
    let mut revisions = vec![store.get_login_revision(b"a")];
    for value in [Some(vec![1]), Some(vec![1]), None] {
        let mutation = Mutation { table: Table::Logins, key: b"a".to_vec(), value };
        store.write(WriteBatch(vec![mutation])).unwrap();
        let revision = store.get_login_revision(b"a");
        assert!(!revisions.contains(&revision), "{revision} is in {revisions:?}");
        revisions.push(revision);

        let mut batch = WriteBatch::default();
        batch.put(Table::Attempts, b"a", &1).put(Table::Logins, b"b", &1);
        store.write(batch).unwrap();
        run_checkpoint(&store, CheckpointMode::Exact).unwrap();
        assert_eq!(store.get_login_revision(b"a"), revision);
    }
}

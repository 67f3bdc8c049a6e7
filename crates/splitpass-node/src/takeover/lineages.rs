//! The transfer of lineages, by which a session from before an accepted loss stays current.

use std::ops::RangeInclusive;

use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, OperatorIndex};

use super::pages::{Source, increment_account};
use super::source::export_page;
use super::{ExportRequest, PeerRequest, PeerResponse};
use crate::ownership::loss_epoch::has_loss_epoch;
use crate::records::storage::RecordRow;
use crate::records::{self, ExportedLineage};
use crate::{Node, PeerError};

/// The number of lineages in a full page: about 350 kB.
const PAGE_SIZE: usize = 4096;
/// The rows that are read between two yields.
const SCAN_CHUNK_SIZE: usize = 256;

/// Imports the lineages of `source`, if its partition has had a loss.
pub(super) async fn import_lineages(source: &Source<'_>) -> Result<(), PeerError> {
    let (node, operator) = (source.node, source.operator);
    if !has_loss_epoch(&node.lock_partition(source.partition).get_epochs()) {
        return Ok(());
    }
    let import = source.import_pages(
        PeerRequest::ExportLineages,
        |response| match response {
            PeerResponse::Lineages(page) => Some(page),
            _ => None,
        },
        (PAGE_SIZE, |exported: &ExportedLineage| exported.account),
        |page| Ok(records::import_lineages(node, operator, page)?),
    );
    import.await
}

/// Answers [`PeerRequest::ExportLineages`].
pub(super) async fn export_lineages(
    node: &Node,
    sender: OperatorIndex,
    request: ExportRequest,
) -> Result<PeerResponse, Refusal> {
    let read_page = async |accounts: RangeInclusive<AccountId>| {
        let (mut page, mut next_account) = (Vec::new(), Some(*accounts.start()));
        while let Some(first_account) =
            next_account.filter(|it| accounts.contains(it) && page.len() < PAGE_SIZE)
        {
            let rows = RecordRow::scan(node, &(first_account..=*accounts.end()), SCAN_CHUNK_SIZE)?;
            next_account = rows.get(SCAN_CHUNK_SIZE - 1).and_then(|it| increment_account(it.0));
            page.extend(
                rows.iter().filter_map(|(account, row)| row.export_lineage(node, *account)),
            );
            node.yield_to_logins().await;
        }
        page.truncate(PAGE_SIZE);
        Ok(page)
    };
    export_page(node, sender, request, read_page).await.map(PeerResponse::Lineages)
}

//! The transfer of ticket revocations. Three operators hold each, so three peers include a holder.

use splitpass_protocol::OperatorIndex;
use splitpass_protocol::message::Refusal;

use super::pages::Source;
use super::source::export_page;
use super::{ExportRequest, PeerRequest, PeerResponse};
use crate::tickets::revocations::{self, Revocations};
use crate::{Node, PeerError};

/// The number of accounts in a full page, whose signatures take about 10 ms to verify.
const PAGE_SIZE: usize = 128;

pub(super) async fn import_revocations(source: &Source<'_>) -> Result<(), PeerError> {
    let import = source.import_pages(
        PeerRequest::ExportRevocations,
        |response| match response {
            PeerResponse::Revocations(page) => Some(page),
            _ => None,
        },
        (PAGE_SIZE, |row: &Revocations| row.account),
        |page| revocations::import_revocations(source.node, page),
    );
    import.await
}

/// Answers [`PeerRequest::ExportRevocations`].
pub(super) async fn export_revocations(
    node: &Node,
    sender: OperatorIndex,
    request: ExportRequest,
) -> Result<PeerResponse, Refusal> {
    let read_page =
        async |accounts| Ok(revocations::export_revocations(node, accounts, PAGE_SIZE)?);
    export_page(node, sender, request, read_page).await.map(PeerResponse::Revocations)
}

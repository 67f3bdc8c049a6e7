//! Imports one other node's state of a partition.

use futures::future::try_join;

use super::pages::Source;
use super::source::INSTANCE_PAGE_SIZE;
use super::{PeerRequest, PeerResponse, attempts, lineages, revocations};
use crate::{PeerError, paxos};

/// Imports the source's undecided instances, ticket revocations, records, lineages and attempts.
pub(super) async fn import_state(source: &Source<'_>) -> Result<(), PeerError> {
    // Instances precede records, so that one which is decided in between is in the records. The
    // attempts come last, because their pages also prove that the source served throughout.
    let instances = source.import_pages(
        PeerRequest::ExportInstances,
        |response| match response {
            PeerResponse::Instances(page) => Some(page),
            _ => None,
        },
        (INSTANCE_PAGE_SIZE, |instance: &paxos::ExportedInstance| instance.account),
        |page| paxos::import_instances(source.node, page),
    );
    try_join(instances, revocations::import_revocations(source)).await?;
    source.copy_records().await?;
    lineages::import_lineages(source).await?;
    attempts::import_remaining(source).await
}

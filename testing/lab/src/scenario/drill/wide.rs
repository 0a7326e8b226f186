//! Troubles of the links between regions. Clients reach every node as before.

use anyhow::{Result, ensure};
use kedge_ledger::NodeId;

use super::trouble::Script;
use crate::local::{
    fleet::zone,
    kernel::packets::{self, PacketLoss},
    network::{Condition, Dialler},
};

/// From which zone to which. The first four are those of the leaders' zone.
const LINKS: [[usize; 2]; 6] = [[0, 1], [1, 0], [0, 2], [2, 0], [1, 2], [2, 1]];
const LOST_SHARE: f64 = 0.2;
/// It is less than a signed order, so the leaders' links cannot carry the load.
const CONGESTED_BYTES_A_PAYMENT: f64 = 100.0;

#[derive(Clone, Copy, Debug, derive_more::Display, PartialEq, Eq)]
#[display(rename_all = "lowercase")]
pub(super) enum WideLinks {
    /// The nodes add the round trips themselves, so TCP mends a loss sooner than it would far apart.
    Lossy,
    Cut,
    Congested,
}

impl WideLinks {
    pub(super) async fn afflict(self, until: f64, script: Script<'_>) -> Result<()> {
        let Script { stage, size, report, .. } = script;
        let links = LINKS.into_iter().map(|zones| stage.ledger.packets_between(zones));
        let links = links.collect::<Result<Vec<_>>>()?;
        stage.mark(format!("links {self}"));
        let loss = match self {
            Self::Lossy => PacketLoss::random(&links[..4].concat(), LOST_SHARE)?,
            Self::Congested => {
                PacketLoss::congestion(&links, (size.rate * CONGESTED_BYTES_A_PAYMENT) as u64)?
            }
            Self::Cut => {
                stage.ledger.shape_links(cut)?;
                stage.at(until).await;
                return stage.ledger.shape_links(|_, _| Condition::Whole);
            }
        };
        packets::shorten()?;
        stage.at(until).await;
        let dropped = loss.end()?;
        ensure!(dropped > 0, "the fault did not take hold: no packets were dropped");
        report.note(format!("{dropped} packets were dropped"));
        Ok(())
    }
}

fn cut(from: Dialler, to: NodeId) -> Condition {
    let Dialler::Node(from) = from else { return Condition::Whole };
    let zones = [from, to].map(|node| node.seat().map_or(0, zone));
    if LINKS[..2].contains(&zones) { Condition::Silent } else { Condition::Whole }
}

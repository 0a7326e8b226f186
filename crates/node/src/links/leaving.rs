//! Telling the host that a link is still at work on what it was given, so that the peer's time to
//! answer does not run meanwhile.

use std::{net::SocketAddr, time::Duration};

use kedge_host::Event;
use kedge_ledger::NodeId;
use kedge_wire::Traffic;
use tokio::{sync::Notify, time::sleep};

use crate::{inbox::Inbox, sockets::Diagnostics};

/// A link that has delivered everything by then is asked about only once, and reports nothing.
const FIRST_LOOK: Duration = Duration::from_millis(30);
/// The first report then comes before the shortest patience ends.
const INTERVAL: Duration = Duration::from_millis(80);

/// Reports each interval in which the peer's machine has taken more, and not all. `writes` is
/// notified of each write.
pub(super) async fn report(writes: &Notify, ends: [SocketAddr; 2], inbox: &Inbox, to: NodeId) -> ! {
    loop {
        writes.notified().await;
        sleep(FIRST_LOOK).await;
        let mut before = u64::MAX;
        while let Some(delivery) = Diagnostics::open().and_then(|it| it.delivery(ends))
            && delivery.unacknowledged_bytes > 0
        {
            if delivery.acknowledged_bytes > before {
                inbox.push_from_peer(Traffic::Control, Event::Leaving(to), 0).await;
            }
            before = delivery.acknowledged_bytes;
            sleep(INTERVAL).await;
        }
    }
}

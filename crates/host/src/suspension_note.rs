//! Keeping the operator's suspension on the disk, since a forced start lasts before any log has that.

use std::sync::Arc;

use kedge_ledger::{Format, Signed, Suspension};
use kedge_store::{Disk, read_note, write_note};

use crate::{Lane, effect::Outlet, job::DiskOutcome};

const FILE: &str = "suspension";

pub(crate) struct SuspensionNote(pub(crate) Arc<dyn Disk>);

impl SuspensionNote {
    pub(crate) fn read(&self) -> kedge_store::Result<Option<Box<Signed<Suspension>>>> {
        let bytes = read_note(&*self.0, FILE)?;
        Ok(bytes.and_then(|it| Signed::<Suspension>::decode(&it).ok()).map(Box::new))
    }

    /// It takes the log's lane, so that it is written before anything that follows from the start.
    pub(crate) fn keep(&self, outlet: &mut Outlet, word: &Signed<Suspension>) {
        let (disk, bytes) = (self.0.clone(), word.encode());
        outlet.run(Lane::Log, move |_| DiskOutcome::Noted(write_note(&*disk, FILE, &bytes)).into());
    }
}

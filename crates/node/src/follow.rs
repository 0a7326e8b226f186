//! The files that the operator may change while a node runs.

use std::{error::Error, fs, io, path::PathBuf, time::Duration};

use tokio::{task, time::sleep};

const READ_INTERVAL: Duration = Duration::from_secs(1);

/// Hands the text of `paths` to `apply` whenever it has changed. A file that is missing or half
/// written leaves the last good one in force.
pub(crate) async fn follow<const N: usize>(
    paths: [PathBuf; N],
    apply: impl Fn([&str; N]) -> Result<(), Box<dyn Error>>,
) {
    let mut last = Vec::new();
    loop {
        sleep(READ_INTERVAL).await;
        let files = paths.clone();
        let read = || files.into_iter().map(fs::read_to_string).collect::<io::Result<Vec<_>>>();
        let Ok(Ok(texts)) = task::spawn_blocking(read).await else { continue };
        if texts != last
            && let Err(error) = apply(std::array::from_fn(|index| texts[index].as_str()))
        {
            let cause = error.source().map(|cause| format!(": {cause}")).unwrap_or_default();
            tracing::warn!("cannot use {}: {error}{cause}", paths[0].display());
        }
        last = texts;
    }
}

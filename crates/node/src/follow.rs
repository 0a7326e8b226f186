//! The files that the operator may change while a node runs.
//!
//! They are read every second, and at SIGHUP. Files that cannot be read, or are unfit, leave the last
//! good ones in force. The node would not start with them, so it raises an alarm until they are mended.

use std::{error::Error, path::PathBuf, sync::Arc, time::Duration};

use tokio::{signal::unix::Signal, sync::watch, task, time::sleep};

use crate::{Config, addresses::AddressBook, file, pki::Tls};

const READ_INTERVAL: Duration = Duration::from_secs(1);

/// What is wrong with the followed files at present, in words.
pub(crate) type FileAlarms = watch::Receiver<Vec<String>>;

/// Puts the text of each file of a group in force.
type Apply = Box<dyn Fn(&[String]) -> Result<(), Box<dyn Error>> + Send>;

/// Follows the peers' addresses and the certificate, for as long as the runtime lasts.
pub(crate) fn follow_files(
    config: &Config,
    book: Arc<AddressBook>,
    tls: Tls,
    mut hangups: Signal,
) -> FileAlarms {
    let group = |names: &[&str], apply: Apply| Group {
        paths: names.iter().map(|name| config.folder.join(name)).collect(),
        apply,
        last_read: None,
        is_in_force: false,
        alarm: None,
    };
    let relocate: Apply = Box::new(move |texts| Ok(book.set_listed(toml::from_str(&texts[0])?)?));
    let generation = config.generation;
    let renew: Apply = Box::new(move |texts| {
        tls.ensure_certifies(&texts[0], generation)?;
        Ok(tls.renew(&texts[0], &texts[1])?)
    });
    let mut groups =
        [group(&[file::PEERS], relocate), group(&[file::CERTIFICATE, file::TLS_KEY], renew)];

    let (raise, alarms) = watch::channel(Vec::new());
    tokio::spawn(async move {
        loop {
            let is_asked = tokio::select! {
                Some(()) = hangups.recv() => true,
                () = sleep(READ_INTERVAL) => false,
            };
            if is_asked {
                tracing::info!("reloading at SIGHUP; {} is read only at a start", file::SETTINGS);
            }
            for group in &mut groups {
                group.reload(is_asked).await;
            }
            raise.send_replace(groups.iter().filter_map(|group| group.alarm.clone()).collect());
        }
    });
    alarms
}

/// Files that make sense only together.
struct Group {
    paths: Vec<PathBuf>,
    apply: Apply,
    /// Their texts, or why they could not be read. Times of change would miss a `chmod`.
    last_read: Option<Result<Vec<String>, String>>,
    is_in_force: bool,
    alarm: Option<String>,
}

impl Group {
    /// Logs the outcome if it is news, or if the operator has asked.
    async fn reload(&mut self, is_asked: bool) {
        let paths = self.paths.clone();
        let Ok(read) = task::spawn_blocking(move || read_all(&paths)).await else { return };
        let (is_first, is_same) =
            (self.last_read.is_none(), self.last_read.as_ref() == Some(&read));
        // Unfit files are tried again, because a certificate can become valid as time passes.
        if is_same && self.is_in_force && !is_asked {
            return;
        }
        let outcome = self.last_read.insert(read).clone().and_then(|texts| self.take_up(&texts));
        self.is_in_force = outcome.is_ok();
        match outcome {
            Ok(()) => {
                if is_asked || !is_first {
                    tracing::info!("reloaded {}", self.names());
                }
                self.alarm = None;
            }
            Err(why) => {
                let trouble = format!("{why}; mend that before the node restarts");
                if is_asked || !is_same {
                    tracing::warn!("{trouble}");
                }
                // A copy that is caught half way must page nobody.
                if is_asked || is_same {
                    self.alarm = Some(trouble);
                }
            }
        }
    }

    fn take_up(&self, texts: &[String]) -> Result<(), String> {
        (self.apply)(texts).map_err(|error| {
            let cause = error.source().map(|cause| format!(": {cause}")).unwrap_or_default();
            let words = format!("cannot use {}: {error}{cause}", self.names());
            Vec::from_iter(words.split_whitespace()).join(" ")
        })
    }

    fn names(&self) -> String {
        Vec::from_iter(self.paths.iter().map(|path| path.display().to_string())).join(" and ")
    }
}

fn read_all(paths: &[PathBuf]) -> Result<Vec<String>, String> {
    let read = |path: &PathBuf| {
        kedge_text::read_to_string(path)
            .map_err(|error| format!("cannot read {}: {error}", path.display()))
    };
    paths.iter().map(read).collect()
}

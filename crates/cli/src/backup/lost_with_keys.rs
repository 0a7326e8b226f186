//! The lost payments that were made through a teller. Each is made again by its caller, who resends its
//! key. One that was also signed again by nonce would be paid twice, so `kedge pay` refuses it.

use std::{
    collections::HashSet,
    fs::File,
    io::{self, BufRead, BufReader},
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anyhow::{Context, Result, ensure};
use kedge_ledger::{Genesis, PublicKey, Transfer};
use kedge_teller_server::OldKeys;

use super::old_keys::save;

/// It lies beside the restored ledger's genesis, and has the columns of `lost.csv` and the signer.
pub(super) const LOST_WITH_KEYS: &str = "lost-with-keys.csv";
/// The columns with the payer, payee, amount, reference and signer.
const TERMS: [usize; 5] = [0, 2, 3, 4, 7];

/// The list of a restored ledger, which is read when it is first needed.
pub(crate) struct LostWithKeys {
    cluster_file: Option<PathBuf>,
    listed: OnceLock<(PathBuf, HashSet<String>)>,
}

impl LostWithKeys {
    pub(crate) fn of(genesis: &Genesis, cluster_file: &Path) -> Self {
        let cluster_file = genesis.is_restored().then(|| cluster_file.into());
        Self { cluster_file, listed: OnceLock::new() }
    }

    /// Fails if a listed payment has the payer, payee, amount and reference of `transfer`, and was signed
    /// by the payer's present `owner`. No teller can make it again once the account has another.
    pub(crate) fn ensure_unlisted(&self, transfer: &Transfer, owner: PublicKey) -> Result<()> {
        let Some(cluster_file) = &self.cluster_file else { return Ok(()) };
        let (path, listed) = match self.listed.get() {
            Some(read) => read,
            None => {
                let path = path_for(cluster_file)?;
                let listed =
                    read(&path).with_context(|| format!("cannot read {}", path.display()))?;
                self.listed.get_or_init(|| (path, listed))
            }
        };
        let Transfer { payer, payee, amount, reference, .. } = transfer;
        ensure!(
            !listed.contains(&format!("{payer},{payee},{amount},{reference},{owner}")),
            "{} lists this payment as made through a teller, and lost in the restore. Its caller makes \
             it again by resending its key, so it would be paid twice. If this is another payment, \
             give it another reference",
            path.display()
        );
        Ok(())
    }
}

/// Gives a teller's `folder` the list, since that folder has the key which can sign those payments.
pub(super) fn hand_out(cluster_file: &Path, folder: &Path) -> Result<()> {
    match File::open(path_for(cluster_file)?) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        opened => save(&opened?, folder, LOST_WITH_KEYS),
    }
}

fn path_for(cluster_file: &Path) -> Result<PathBuf> {
    Ok(OldKeys::path_for(cluster_file)?.with_file_name(LOST_WITH_KEYS))
}

/// The payer, payee, amount, reference and signer of each line.
fn read(path: &Path) -> io::Result<HashSet<String>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(HashSet::new()),
        opened => opened?,
    };
    let terms = |line: String| {
        let cells = line.split(',').enumerate().filter(|(column, _)| TERMS.contains(column));
        Vec::from_iter(cells.map(|(_, cell)| cell)).join(",")
    };
    BufReader::new(file).lines().skip(1).map(|line| line.map(terms)).collect()
}

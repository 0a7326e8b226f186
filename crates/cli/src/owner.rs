//! Reading a new account's owner, which is published for good and so must never be a secret key.
//!
//! An owner is taken only with the mark of a public key. Somebody can still put that before a secret's
//! digits. A secret from [`new_seed`](kedge_client::new_seed) is never a valid public key, but one in
//! sixteen from elsewhere is, so the owner is also compared with the secrets that this command can see.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_client::{Cluster, SECRET_MARK, read_seed};
use kedge_ledger::{PublicKey, SecretKey};

use crate::provision::is_nodes_seed;

/// The most entries of the working folder that are looked at, so that a huge one costs little.
const MAX_ENTRIES: usize = 4096;
/// The sizes of a key file, with or without a mark and a line ending.
const KEY_FILE_BYTES: std::ops::Range<u64> = 64..80;

/// Reads the public key in `text`. No error repeats the text, since it may be a secret.
pub(crate) fn parse(text: &str, cluster: &Cluster) -> Result<PublicKey> {
    let owner: PublicKey = text.trim().parse().context("nothing was sent, because of --owner")?;
    ensure!(
        owner.is_valid(),
        "--owner is not a public key, and may be a secret one, so nothing was sent; \
         `kedge key show FILE` prints the public key of a key file"
    );
    ensure!(
        !is_secret_of(cluster, owner.0),
        "--owner is one of this ledger's own secrets, so nothing was sent"
    );
    if let Some((file, _)) = key_files(Path::new(".")).find(|(_, seed)| *seed == owner.0) {
        bail!(
            "--owner is the secret key in {0}, so nothing was sent; `kedge key show {0}` prints \
             its public key",
            file.display()
        );
    }
    Ok(owner)
}

/// Tells cheaply whether an owner is one of the secrets that a command on `cluster` can see.
pub(crate) fn known_secrets(cluster: &Cluster) -> impl Fn(PublicKey) -> bool + use<> {
    let seeds = key_files(Path::new("."))
        .map(|(_, seed)| seed)
        .chain(cluster.trial.map(|trial| trial.seed));
    let seeds = BTreeSet::from_iter(seeds);
    move |owner| seeds.contains(&owner.0)
}

/// Reads the secret of a key that may be given accounts. The bare digits of a public key would serve as a
/// secret too, and then anybody could spend from them.
pub(crate) fn read_secret(file: &Path) -> Result<[u8; 32]> {
    let seed = read_seed(file)?;
    if !PublicKey(seed).is_valid() {
        return Ok(seed);
    }
    let folders = [Path::new("."), file.parent().unwrap_or(file)];
    let is_its_secret = |it: &(_, _)| SecretKey::from_seed(it.1).public().0 == seed;
    if let Some((secret, _)) = folders.into_iter().flat_map(key_files).find(is_its_secret) {
        bail!(
            "{} seems to hold a public key, that of {}; give that file",
            file.display(),
            secret.display()
        );
    }
    // A secret with no mark is known by its file.
    let is_kept_as_secret = file.extension().is_some_and(|it| it == "key")
        && file.metadata().is_ok_and(|it| is_private(&it));
    ensure!(
        is_kept_as_secret
            || kedge_text::read_to_string(file)?.trim_start().starts_with(SECRET_MARK),
        "{} seems to hold a public key, and anybody could spend with a secret made of that. If it \
         is a secret key, keep it in a file NAME.key of mode 600, or write `{SECRET_MARK}` before its digits",
        file.display()
    );
    Ok(seed)
}

fn is_secret_of(cluster: &Cluster, seed: [u8; 32]) -> bool {
    let public = SecretKey::from_seed(seed).public();
    let registry = &cluster.genesis.registry;
    public == cluster.genesis.operator
        || registry.verifiers.contains(&public)
        || registry.committees.iter().any(|keys| keys.0.contains(&public))
        || cluster.trial.is_some_and(|trial| trial.seed == seed)
        || is_nodes_seed(&cluster.genesis, &seed)
}

/// Only `*.key` counts, because a saved public key, such as `alice.pub`, has the same form.
fn key_files(folder: &Path) -> impl Iterator<Item = (PathBuf, [u8; 32])> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().take(MAX_ENTRIES).flatten();
    entries
        .map(|entry| entry.path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "key"))
        .filter(|path| path.metadata().is_ok_and(|it| is_private_key_file(&it)))
        .filter_map(|path| read_seed(&path).ok().map(|seed| (path, seed)))
}

fn is_private_key_file(file: &fs::Metadata) -> bool {
    KEY_FILE_BYTES.contains(&file.len()) && is_private(file)
}

fn is_private(file: &fs::Metadata) -> bool {
    file.mode() & 0o077 == 0
}

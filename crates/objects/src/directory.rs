//! What the library leaves undone in a store that is a directory.

use std::{
    collections::BTreeSet,
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::PermissionsExt,
    path::Path,
};

/// The rights of a folder's group and of others, and the bit that passes its group on.
const SHARING: u32 = 0o2077;
const OTHERS_WRITE: u32 = 0o022;

/// Makes the folders of these objects as open as `root` is, if others may write to that. Members on
/// two machines may run under two user numbers, and each must write in the other's folders.
pub(crate) fn make_folders(root: &Path, names: &[String]) -> io::Result<()> {
    let sharing = fs::metadata(root)?.permissions().mode() & SHARING;
    if sharing & OTHERS_WRITE == 0 {
        return Ok(());
    }
    let folders = names.iter().flat_map(|name| Path::new(name).ancestors().skip(1));
    for folder in BTreeSet::from_iter(folders).into_iter().skip(1).map(|it| root.join(it)) {
        match fs::create_dir(&folder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made.and_then(|()| File::open(folder.join(".."))?.sync_all())?,
        }
        let mode = fs::metadata(&folder)?.permissions().mode();
        if mode & sharing != sharing {
            // Only its owner can, and does at its own next write.
            drop(fs::set_permissions(&folder, Permissions::from_mode(mode | sharing)));
        }
    }
    Ok(())
}

/// Removes what is left of `folder`: the drafts of killed writers, which the library does not list.
pub(crate) fn remove_drafts(root: &Path, folder: &str) -> io::Result<()> {
    match fs::remove_dir_all(root.join(folder)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

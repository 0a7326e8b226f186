use std::{fs, os::unix::fs::symlink};

use super::*;

const REPORT: OutputKind =
    OutputKind { name: "a report", recognises: |file| starts_with(file, "report") };

#[test]
fn an_output_replaces_nothing_an_empty_file_or_its_own_kind() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("out");
    for content in ["report, a long one", "report 2", "", "report 3"] {
        REPORT.write(&path, content).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), content);
    }
    REPORT.write("/dev/null".as_ref(), "report").unwrap();
}

#[test]
fn an_output_leaves_any_other_file_alone_under_each_of_its_names() {
    let folder = tempfile::tempdir().unwrap();
    let [key, soft, hard] = ["key", "soft", "hard"].map(|name| folder.path().join(name));
    fs::write(&key, "rep").unwrap();
    symlink(&key, &soft).unwrap();
    fs::hard_link(&key, &hard).unwrap();
    for path in [&key, &soft, &hard, folder.path()] {
        for error in [REPORT.write(path, "report").unwrap_err(), REPORT.append(path).unwrap_err()] {
            assert!(error.source.to_string().contains("is not a report"), "{error:?}");
        }
    }
    assert_eq!(fs::read_to_string(&key).unwrap(), "rep");
}

#[test]
fn a_new_file_is_private_replaces_nothing_and_leaves_no_draft() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    create_file(&path, "first", SECRET).unwrap();
    let error = create_file(&path, "second", SECRET).unwrap_err();

    assert_eq!(error.source.kind(), ErrorKind::AlreadyExists);
    assert_eq!(fs::read_to_string(&path).unwrap(), "first");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, SECRET);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn a_replaced_file_keeps_its_owner() {
    let file = NamedTempFile::new().unwrap();
    // Only root can do this, and only root could change the owner.
    _ = fchown(file.as_file(), Some(61_001), None);
    let owner = file.path().metadata().unwrap().uid();
    write_file(file.path(), "new", SECRET).unwrap();
    assert_eq!(file.path().metadata().unwrap().uid(), owner);
}

//! The store of a member that has none set. Where the ledger has one, that is an outage like any other.

use kedge_store::objects::{ObjectError, Objects, Result, Want};

pub(super) struct Unset;

fn failure<T>() -> Result<T> {
    Err(ObjectError::Unavailable("objects.url is not set".into()))
}

impl Objects for Unset {
    fn get_all(&self, wants: &[Want]) -> Vec<Result<Vec<u8>>> {
        vec![failure(); wants.len()]
    }

    fn put_all(&self, _objects: Vec<(String, Vec<u8>)>) -> Result<()> {
        failure()
    }

    fn folders(&self, _folder: &str) -> Result<Vec<String>> {
        failure()
    }

    fn files(&self, _folder: &str) -> Result<Vec<String>> {
        failure()
    }

    fn remove(&self, _folder: &str) -> Result<()> {
        failure()
    }
}

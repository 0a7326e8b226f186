//! Calls that wait, on top of the library's asynchronous ones.

use std::{
    error::Error,
    io, iter,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    time::Duration,
};

use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use kedge_store::objects::{ObjectError, Objects, Result, Want};
use object_store::{
    GetOptions, GetResult, GetResultPayload, ListResult, ObjectStore, ObjectStoreExt, PutPayload,
    local::LocalFileSystem, path::Path,
};
use tokio::runtime::{Builder, Runtime};

use crate::{
    credentials::Credentials,
    directory,
    progress::{Progress, STEP_BYTES},
};

/// How long a call may stand still, and how much longer for each MiB that may move unseen: in a
/// socket's buffer, or to a directory.
const PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE_PER_MIB: Duration = Duration::from_secs(1);
const MAX_WORD_BYTES: usize = 64;
const MAX_MESSAGE_CHARS: usize = 300;
/// What the body of S3's own answer has, if the bucket exists and the object does not.
const NO_SUCH_KEY: &str = "<Code>NoSuchKey</Code>";

type Store = Arc<dyn ObjectStore>;

pub(crate) enum Backend {
    Directory(PathBuf),
    S3 {
        store: Store,
        /// The same, with a checksum on each put. Object Lock needs that, and some servers refuse it.
        checksummed: Store,
        needs_checksums: AtomicBool,
        credentials: Arc<Credentials>,
    },
}

pub(crate) struct Client {
    backend: Arc<Backend>,
    /// It is taken only by the drop.
    runtime: Option<Runtime>,
}

impl Client {
    pub(crate) fn new(backend: Backend) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).max_blocking_threads(32).thread_name("objects").enable_all();
        Ok(Self { backend: backend.into(), runtime: Some(builder.build()?) })
    }

    fn list(&self, folder: &str) -> Result<ListResult> {
        let folder = Path::from(folder);
        self.run(move |backend, store| async move {
            // A listing comes in pages, and there may be thousands.
            backend.within(64 << 20, store.list_with_delimiter(Some(&folder))).await
        })
    }

    /// The caller may be on any thread, also one of another runtime.
    fn run<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        &self,
        work: impl FnOnce(Arc<Backend>, Store) -> F + Send + 'static,
    ) -> Result<T> {
        let (backend, (done, result)) = (self.backend.clone(), mpsc::channel());
        self.runtime.as_ref().expect("it is not dropped").spawn(async move {
            let all = async { work(backend.clone(), backend.store().await?).await };
            drop(done.send(Progress::track(all).await));
        });
        result.recv().unwrap_or_else(|_| Err(ObjectError::Unavailable("its client failed".into())))
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Backend {
    /// A directory is never made here: one that is absent may be a volume that is not mounted.
    async fn store(&self) -> Result<Store> {
        let path = match self {
            Self::S3 { store, .. } => return Ok(store.clone()),
            Self::Directory(path) => path.clone(),
        };
        let absent = ObjectError::Unavailable(format!("{} is not a directory", path.display()));
        let open = move || LocalFileSystem::new_with_prefix(&path).ok().filter(|_| path.is_dir());
        let opening = async { Ok(tokio::task::spawn_blocking(open).await?) };
        let store = self.within(0, opening).await?.ok_or(absent)?;
        Ok(Arc::new(store.with_fsync(true).with_automatic_cleanup(true)))
    }

    /// Waits for a request of which so many `bytes` move unseen. Whatever fails, the store is unavailable.
    async fn within<T>(
        &self,
        bytes: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let patience = PATIENCE + PATIENCE_PER_MIB * (bytes >> 20).min(1024) as u32;
        let progress = Progress::current();
        match progress.unless_silent(patience, request).await {
            Some(Ok(done)) => {
                progress.note();
                Ok(done)
            }
            Some(Err(error)) => Err(ObjectError::Unavailable(self.describe(&error))),
            None => {
                let seconds = patience.as_secs();
                Err(ObjectError::Unavailable(format!("it did not answer within {seconds} s")))
            }
        }
    }

    /// Waits for a request about one object, and gives `None` if the store itself says that it has no
    /// such object. A gateway in front of S3 answers 404 too, while it has no route to the store.
    async fn unless_absent<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<Option<T>> {
        let is_directory = matches!(self, Self::Directory(_));
        let sifted = async {
            match request.await {
                Err(object_store::Error::NotFound { source, .. })
                    if is_directory || source.to_string().contains(NO_SUCH_KEY) =>
                {
                    Ok(None)
                }
                done => done.map(Some),
            }
        };
        self.within(0, sifted).await
    }

    /// A server's error may quote the request, with the key's id and the session's token.
    fn describe(&self, error: &object_store::Error) -> String {
        let mut text = error.to_string();
        let cause =
            iter::successors(error.source(), |&it| it.source()).last().map(|it| it.to_string());
        if let Some(cause) = cause.filter(|it| !text.contains(it)) {
            text = format!("{text}: {cause}");
        }
        let body = text.find('<').map(|start| text.split_off(start)).unwrap_or_default();
        for tag in ["<Code>", "<Message>"] {
            if let Some((value, _)) =
                body.split_once(tag).and_then(|(_, rest)| rest.split_once('<'))
            {
                text = format!("{text} {value}");
            }
        }
        if let Self::S3 { credentials, .. } = self {
            text = credentials.redact(text);
        }
        // Addresses and names are long, and would crowd the cause out.
        let words =
            Vec::from_iter(text.split_whitespace().filter(|word| word.len() < MAX_WORD_BYTES));
        words.join(" ").chars().filter(|it| !it.is_control()).take(MAX_MESSAGE_CHARS).collect()
    }

    /// So many `others` are on their way at once, and share the link.
    async fn get(&self, store: &Store, Want { name, range }: Want, others: u64) -> Result<Vec<u8>> {
        let (path, start) = (Path::from(&*name), range.as_ref().map(|it| it.start));
        let request = async {
            let found = store.get_opts(&path, GetOptions::new().with_range(range)).await;
            // The library tells a range beyond the object's end from no other failure.
            if let (Err(object_store::Error::Generic { .. }), Some(start)) = (&found, start)
                && store.head(&path).await.is_ok_and(|it| it.size <= start)
            {
                return Ok(None);
            }
            found.map(Some)
        };
        let found = self.unless_absent(request).await?.ok_or(ObjectError::Missing(name))?;
        let Some(found) = found else { return Ok(Vec::new()) };
        let bytes = found.range.end.saturating_sub(found.range.start);
        match found.payload {
            GetResultPayload::Stream(_) => self.within(0, download(found)).await,
            GetResultPayload::File(..) => {
                Ok(self.within(bytes.saturating_mul(others), found.bytes()).await?.into())
            }
        }
    }

    /// So many `bytes` are on their way at once.
    async fn put(
        &self,
        store: &Store,
        (path, content): (Path, PutPayload),
        bytes: u64,
    ) -> Result<()> {
        let put = async |store: &Store| {
            self.within(bytes, store.put(&path, content.clone())).await.map(drop)
        };
        let Self::S3 { checksummed, needs_checksums, .. } = self else { return put(store).await };
        if !needs_checksums.load(Ordering::Relaxed) {
            match put(store).await {
                Err(error) if asks_for_checksum(&error) => {}
                done => return done,
            }
        }
        put(checksummed).await.inspect(|()| needs_checksums.store(true, Ordering::Relaxed))
    }

    /// Does `work` on the directory, if the store is one.
    async fn in_directory(
        &self,
        work: impl FnOnce(PathBuf) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        let Self::Directory(root) = self else { return Ok(()) };
        let root = root.clone();
        let working = async { Ok(tokio::task::spawn_blocking(|| work(root)).await?) };
        self.within(0, working).await?.map_err(|it| ObjectError::Unavailable(it.to_string()))
    }
}

async fn download(found: GetResult) -> object_store::Result<Vec<u8>> {
    let (progress, mut chunks, mut bytes) = (Progress::current(), found.into_stream(), Vec::new());
    while let Some(chunk) = chunks.try_next().await? {
        let steps = bytes.len() / STEP_BYTES;
        bytes.extend_from_slice(&chunk);
        if bytes.len() / STEP_BYTES > steps {
            progress.note();
        }
    }
    Ok(bytes)
}

fn asks_for_checksum(error: &ObjectError) -> bool {
    let text = error.to_string().to_lowercase();
    text.contains("md5") || text.contains("checksum")
}

impl Objects for Client {
    fn get_all(&self, wants: &[Want]) -> Vec<Result<Vec<u8>>> {
        let (owned, count) = (wants.to_vec(), wants.len());
        let found = self.run(move |backend, store| async move {
            Ok(join_all(owned.into_iter().map(|it| backend.get(&store, it, count as u64))).await)
        });
        found.unwrap_or_else(|error| vec![Err(error); count])
    }

    fn put_all(&self, objects: Vec<(String, Vec<u8>)>) -> Result<()> {
        let bytes = objects.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        self.run(move |backend, store| async move {
            let (backend, store) = (&backend, &store);
            let names = Vec::from_iter(objects.iter().map(|(name, _)| name.clone()));
            backend.in_directory(move |root| directory::make_folders(&root, &names)).await?;
            let put = |(name, content): (String, Vec<u8>)| {
                backend.put(store, (name.into(), content.into()), bytes)
            };
            join_all(objects.into_iter().map(put)).await.into_iter().collect()
        })
    }

    fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let folders = self.list(folder)?.common_prefixes;
        Ok(folders.iter().filter_map(|it| Some(it.filename()?.into())).collect())
    }

    fn files(&self, folder: &str) -> Result<Vec<String>> {
        let objects = self.list(folder)?.objects;
        Ok(objects.iter().filter_map(|it| Some(it.location.filename()?.into())).collect())
    }

    fn remove(&self, folder: &str) -> Result<()> {
        let folder = Path::from(folder);
        self.run(move |backend, store| async move {
            let names = store.list(Some(&folder)).map_ok(|it| it.location).try_collect::<Vec<_>>();
            let (backend, store) = (&backend, &store);
            let remove = |name: Path| async move {
                backend.unless_absent(store.delete(&name)).await.map(drop)
            };
            let names = backend.within(0, names).await?;
            stream::iter(names).map(remove).buffer_unordered(16).try_collect::<()>().await?;
            backend.in_directory(move |root| directory::remove_drafts(&root, folder.as_ref())).await
        })
    }
}

#[cfg(test)]
mod tests {
    use object_store::{
        chunked::ChunkedStore,
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::*;

    /// Reads an object of 50 steps, each of which takes so many seconds.
    async fn read_slowly(step_s: u32) -> Result<usize> {
        let memory = Arc::new(InMemory::new());
        memory.put(&"name".into(), vec![7; 50 * STEP_BYTES].into()).await.unwrap();
        let wait_get_per_byte = Duration::from_secs(step_s.into()) / STEP_BYTES as u32;
        let config = ThrottleConfig { wait_get_per_byte, ..ThrottleConfig::default() };
        let store: Store =
            Arc::new(ThrottledStore::new(ChunkedStore::new(memory, STEP_BYTES), config));
        let backend = Backend::Directory(PathBuf::new());
        Progress::track(backend.get(&store, "name".to_owned().into(), 1)).await.map(|it| it.len())
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_fails_only_once_its_bytes_have_stood_still() {
        assert_eq!(read_slowly(8).await, Ok(50 * STEP_BYTES));
        assert!(matches!(read_slowly(12).await, Err(ObjectError::Unavailable(_))));
    }
}

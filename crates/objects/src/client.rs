//! Calls that wait, on top of the library's asynchronous ones.

use std::{io, path::PathBuf, sync::Arc, sync::mpsc, time::Duration};

use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use kedge_store::objects::{ObjectError, Objects, Result, Want};
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, local::LocalFileSystem, path::Path};
use tokio::runtime::{Builder, Runtime};

/// How long any request may take, and how much longer for each MiB that it carries.
const PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE_PER_MIB: Duration = Duration::from_secs(1);
const MAX_WORD_BYTES: usize = 64;
const MAX_MESSAGE_CHARS: usize = 300;

type Store = Arc<dyn ObjectStore>;

pub(crate) enum Backend {
    Directory(PathBuf),
    S3 { store: Store, secrets: Vec<String> },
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

    /// The caller may be on any thread, also one of another runtime.
    fn run<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        &self,
        work: impl FnOnce(Arc<Backend>, Store) -> F + Send + 'static,
    ) -> Result<T> {
        let (backend, (done, result)) = (self.backend.clone(), mpsc::channel());
        self.runtime.as_ref().expect("it is not dropped").spawn(async move {
            let all = async { work(backend.clone(), backend.store().await?).await };
            drop(done.send(all.await));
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

    async fn within<T>(
        &self,
        bytes: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let patience = PATIENCE + PATIENCE_PER_MIB * (bytes >> 20).min(1024) as u32;
        match tokio::time::timeout(patience, request).await {
            Ok(Ok(done)) => Ok(done),
            Ok(Err(object_store::Error::NotFound { path, source }))
                if !source.to_string().contains("NoSuchBucket") =>
            {
                Err(ObjectError::Missing(path))
            }
            Ok(Err(error)) => Err(ObjectError::Unavailable(self.describe(&error))),
            Err(_) => {
                let seconds = patience.as_secs();
                Err(ObjectError::Unavailable(format!("it did not answer within {seconds} s")))
            }
        }
    }

    /// A server's error may quote the request, with the key's id and the session's token.
    fn describe(&self, error: &object_store::Error) -> String {
        let mut text = error.to_string();
        let body = text.find('<').map(|start| text.split_off(start)).unwrap_or_default();
        let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<'));
        text.push_str(code.map_or("", |(code, _)| code));
        if let Self::S3 { secrets, .. } = self {
            secrets.iter().for_each(|secret| text = text.replace(secret, "***"));
        }
        // Addresses and names are long, and would crowd the cause out.
        let words =
            Vec::from_iter(text.split_whitespace().filter(|word| word.len() < MAX_WORD_BYTES));
        words.join(" ").chars().filter(|it| !it.is_control()).take(MAX_MESSAGE_CHARS).collect()
    }

    /// So many `others` are on their way at once, and share the link.
    async fn get(&self, store: &Store, Want { name, range }: Want, others: u64) -> Result<Vec<u8>> {
        let (path, options) = (Path::from(&*name), GetOptions::new().with_range(range));
        let found = match self.within(0, store.get_opts(&path, options)).await {
            Err(ObjectError::Missing(_)) => return Err(ObjectError::Missing(name)),
            found => found?,
        };
        let bytes = found.range.end.saturating_sub(found.range.start);
        Ok(self.within(bytes.saturating_mul(others), found.bytes()).await?.into())
    }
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
            let put = |(name, content): (String, Vec<u8>)| async move {
                match backend.within(bytes, store.put(&name.into(), content.into())).await {
                    Err(error @ ObjectError::Missing(_)) => {
                        Err(ObjectError::Unavailable(error.to_string()))
                    }
                    done => done.map(drop),
                }
            };
            join_all(objects.into_iter().map(put)).await.into_iter().collect()
        })
    }

    fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let folder = Path::from(folder);
        self.run(move |backend, store| async move {
            // A listing comes in pages, and there may be thousands.
            let listed = backend.within(64 << 20, store.list_with_delimiter(Some(&folder))).await?;
            Ok(listed.common_prefixes.iter().filter_map(|it| Some(it.filename()?.into())).collect())
        })
    }

    fn remove(&self, folder: &str) -> Result<()> {
        let folder = Path::from(folder);
        self.run(move |backend, store| async move {
            let names = store.list(Some(&folder)).map_ok(|it| it.location).try_collect::<Vec<_>>();
            let (backend, store) = (&backend, &store);
            let remove = |name: Path| async move {
                match backend.within(0, store.delete(&name)).await {
                    Err(ObjectError::Missing(_)) => Ok(()),
                    done => done,
                }
            };
            let names = backend.within(0, names).await?;
            stream::iter(names).map(remove).buffer_unordered(16).try_collect().await
        })
    }
}

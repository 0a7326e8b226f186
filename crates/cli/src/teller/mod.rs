//! `kedge teller`: running one, and setting up what tellers share.

mod answers;
pub(crate) mod calls;
pub(crate) mod custody;
mod dismiss;
pub(crate) mod init;
pub(crate) mod officers;
mod token;

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use kedge_files::{PUBLIC, write_file};
use kedge_node::StopSignals;
use kedge_teller_server::{Config, ConfigFile, Server};

use crate::{dev::tether, logging::Logging, output};

/// The folder that `kedge dev` makes in its default one.
const DEFAULT_FOLDER: &str = ".kedge/dev/teller";

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    run: RunArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Open a custodian's lanes as officers, and make the folder that its tellers run from, as the operator
    Init(init::Args),
    /// Take the rights of a custodian's lanes away for good, as the operator
    Dismiss(dismiss::Args),
    /// Make a token for a caller
    Token(token::Args),
    /// Let tellers take keys on a restored ledger, apart from those that its backup lists as used
    AcceptRestore(AcceptArgs),
}

#[derive(clap::Args)]
struct AcceptArgs {
    #[command(flatten)]
    location: Location,
    /// Once no caller will resend: take any key that the restore has not listed, though it may be an old one, or that of a lost sweep
    // Off by default, because of that risk. It is harmless once the old ledger's key window has passed,
    // or no caller will resend. See journal/decisions/313-keys-that-nothing-lists.md.
    #[arg(long)]
    forget_unlisted_keys: bool,
}

#[derive(clap::Args)]
struct Location {
    /// The folder that `kedge teller init` made, or the teller.toml in it
    #[arg(long, value_name = "DIR", env = "KEDGE_TELLER_CONFIG", default_value = DEFAULT_FOLDER)]
    config: PathBuf,
}

#[derive(clap::Args)]
struct RunArgs {
    #[command(flatten)]
    location: Location,
    /// Where to serve, in place of the address in teller.toml
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// How many threads to serve on [default: one for each core, up to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
    #[command(flatten)]
    pid_file: tether::PidFile,
    #[command(flatten)]
    logging: Logging,
}

pub(crate) fn run(Args { action, run }: Args) -> Result<()> {
    match action {
        Some(Action::Init(args)) => init::run(args),
        Some(Action::Dismiss(args)) => dismiss::run(args),
        Some(Action::Token(args)) => token::run(args),
        Some(Action::AcceptRestore(args)) => accept_restore(&args),
        None => {
            tether::follow_parent()?;
            run.logging.around(|| serve(&run))
        }
    }
}

impl Location {
    fn file(&self) -> Result<PathBuf> {
        config_file(&self.config)
    }
}

fn config_file(config: &Path) -> Result<PathBuf> {
    let file = if config.is_dir() { config.join(ConfigFile::NAME) } else { config.into() };
    ensure!(
        file.is_file(),
        "there is no file {}; give --config the folder that `kedge teller init` made",
        file.display()
    );
    Ok(file)
}

fn serve(args: &RunArgs) -> Result<()> {
    /// The loop runs on one thread, which about seven others keep busy.
    const MAX_DEFAULT_THREADS: usize = 8;

    crate::allocator::keep_huge_pages();
    let mut config = Config::load(&args.location.file()?)?;
    config.file.listen = args.listen.unwrap_or(config.file.listen);
    if config.cluster.genesis.is_restored() && !config.accepts_restore() {
        tracing::warn!("{}", kedge_teller::Failure::Restored);
    }
    args.pid_file.claim()?;
    kedge_node::allow_many_files();
    // The ledger may be on this machine.
    kedge_node::keep_off_provers()?;
    let cores = std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREADS);
    let threads = args.threads.map_or(cores, usize::from);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(threads.div_ceil(4)).enable_all().build()?;
    let served = runtime.block_on(async {
        let mut signals = StopSignals::listen()?;
        let server = Server::bind(config, threads).await?;
        tracing::info!("serves callers at {}", server.url()?);
        server.serve(signals.received()).await?;
        tracing::info!("has stopped");
        Ok(())
    });
    runtime.shutdown_background();
    served
}

fn accept_restore(args: &AcceptArgs) -> Result<()> {
    let file = &args.location.file()?;
    let genesis = Config::load(file)?.cluster.genesis;
    ensure!(
        genesis.is_restored(),
        "{} is for ledger {}, which is no restored ledger. After a restore, first run `kedge teller \
         init` on this folder, with --cluster and the restored ledger's cluster.toml",
        file.display(),
        genesis.id()
    );
    let mut document: toml_edit::DocumentMut = kedge_text::read_to_string(file)?.parse()?;
    // A build that knows no list of old keys takes only the bare id, and so goes on refusing all keys.
    let ending = if args.forget_unlisted_keys { ConfigFile::UNLISTED_TOO } else { "" };
    let acceptance = format!("{}, but for its old keys{ending}", genesis.id());
    document["accepted_restore"] = toml_edit::value(acceptance);
    write_file(file, document.to_string(), PUBLIC)?;
    if let Some(prefix) = Config::load(file)?.acceptance()?.required_prefix(&genesis) {
        return output::print_line(format!(
            "Tellers that start from {} now take keys that begin with {prefix}. Not every old key is \
             known, so they refuse all others: see docs/operating/tellers.md#after-a-restore.",
            file.display()
        ));
    }
    output::print_line(format!(
        "Tellers that start from {} now take keys. They refuse those that the backup lists as used, \
         and carry out any other old request that is sent again.",
        file.display()
    ))
}

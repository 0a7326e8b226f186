//! What CI checks.
//!
//! Steps start programs by their paths in `target`. Another choice of packages or targets would
//! give dependencies other features, and cargo would compile them again under a running test.

use std::{collections::BTreeMap, env, fs, path::Path};

use anyhow::{Context, Result, ensure};

use crate::{
    schedule::{
        Check,
        Ledgers::{InMemory, OnDisk},
        Step,
    },
    shell::Shell,
};

pub(crate) const WRITE_REFERENCE: &str = ".venv/bin/python scripts/docs/reference.py";
pub(crate) const CHECK_LINKS: &str = ".venv/bin/python scripts/docs/links.py";

/// A ledger that is not under load mostly waits.
const CORES_PER_LEDGER: usize = 2;

/// Steps start in this order, as the budget of cores allows. Their shares are chosen for 32 cores.
///
/// Work that reads no clock is also niced, so that ledgers go first if the machine is slower than it seems.
pub(crate) const STEPS: &[Step] = &[
    // Any other cargo command would quietly bring a stale lock file up to date.
    Step::new("lock", |shell| shell.run("cargo fetch --locked")),
    Step::new("build", build).after("lock").on(18),
    // The program as users build it, with none of the features that only tests turn on.
    Step::new("release", |shell| shell.run("nice cargo build --release")).after("lock").on(8),
    Step::new("clippy", clippy).after("lock").on(4),
    Step::new("typos", |shell| shell.run(".venv/bin/typos")),
    Step::new("ruff", |shell| shell.run(".venv/bin/ruff check --no-cache")),
    Step::new("mypy", mypy),
    Step::new("eslint-and-tsc", eslint_and_tsc),
    Step::new("links", |shell| shell.run(CHECK_LINKS)),
    Step::new("planted", planted),
    Step::new("format", |shell| shell.run("cargo fmt --all --check")).after("lock"),
    Step::new("dependencies", dependencies).after("lock"),
    live("test", test).on(14),
    Step::new("docs", docs).after("clippy").on(4),
    live("web", |shell| pytest_spread(shell, "loadfile", "testing/web")).on(6),
    Step::new("simulation", simulation).after("build").on(8),
    live("python", python).on(6),
    live("frozen", |shell| pytest_spread(shell, "loadscope", "testing/frozen")).on(6),
    live("losses", |shell| pytest_spread(shell, "load", "testing/losses")).on(6),
    live("keyed", keyed).with(OnDisk).on(4),
    live("review", review).with(OnDisk).on(4),
    live("chaos", chaos).with(OnDisk).on(4),
    live("promises", promises).with(OnDisk).on(4),
    live("open-bugs", open_bugs).on(6),
    live("interop", |shell| shell.run("cargo test --workspace --test interop")).on(4),
    live("typescript", |shell| shell.run("clients/typescript/test/run.sh")),
    live("go", |shell| pytest(shell, "clients/go")),
    live("books", |shell| pytest(shell, "testing/books")),
    Step::new("reference", |shell| shell.run_with(WRITE_REFERENCE, ["--check"])).after("build"),
    live("tutorial", |shell| pytest(shell, "testing/tutorial")).with(OnDisk).after("release"),
    live("package", |shell| pytest(shell, "testing/package")).with(OnDisk).after("release"),
];

/// A step that runs real ledgers of the tests' build.
const fn live(name: &'static str, check: Check) -> Step {
    Step::new(name, check).after("build").on(CORES_PER_LEDGER).with(InMemory)
}

fn build(shell: &Shell) -> Result<()> {
    shell.run("cargo build --workspace --tests --bins --examples --test interop")
}

/// Checks the types of every file that ruff checks, other than tests. It goes folder by folder,
/// because scripts in different folders may have the same module name.
fn mypy(shell: &Shell) -> Result<()> {
    let root = env::current_dir()?;
    let listed = shell.read(".venv/bin/ruff check --show-files")?;
    let mut folders: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for line in listed.lines().filter(|line| line.ends_with(".py")) {
        let file = Path::new(line).strip_prefix(&root)?;
        if !is_python_test(file) {
            folders.entry(file.parent()).or_default().push(file);
        }
    }
    ensure!(!folders.is_empty(), "ruff lists no Python source");
    folders.values().try_for_each(|files| shell.run_with(".venv/bin/mypy", files))
}

fn is_python_test(file: &Path) -> bool {
    let name = file.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with("test_") || name == "conftest.py" || file.iter().any(|part| part == "tests")
}

fn eslint_and_tsc(shell: &Shell) -> Result<()> {
    shell.run("npm run --silent --prefix clients/typescript check")
}

/// Every planted bug still applies. `testing/lab/planted/run.sh` is what tests them, and is slow.
fn planted(shell: &Shell) -> Result<()> {
    for entry in fs::read_dir("testing/lab/planted")? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == "patch") {
            shell.run(&format!("git apply --check {}", path.display()))?;
        }
    }
    Ok(())
}

/// Every dependency is used, comes from crates.io, and has a licence that `deny.toml` allows.
fn dependencies(shell: &Shell) -> Result<()> {
    shell.run("cargo machete")?;
    shell.run("cargo deny --workspace check bans licenses sources")
}

/// `--all-targets` leaves the tests that need other programs out, even if they are named beside it.
pub(crate) fn clippy(shell: &Shell) -> Result<()> {
    let clippy = "nice cargo clippy --profile unoptimised --workspace";
    shell.run(&format!("{clippy} --all-targets -- --deny warnings"))?;
    shell.run(&format!("{clippy} --test interop -- --deny warnings"))
}

fn docs(shell: &Shell) -> Result<()> {
    shell.run(
        "nice cargo doc --profile unoptimised --workspace --no-deps --document-private-items --keep-going",
    )
}

/// Runs the test command that the README gives, word for word, on a line of its own.
fn test(shell: &Shell) -> Result<()> {
    const COMMAND: &str = "cargo test --workspace";
    let readme = fs::read_to_string("README.md").context("reading README.md")?;
    let gives = |line: &str| line.split('#').next().is_some_and(|code| code.trim() == COMMAND);
    ensure!(readme.lines().any(gives), "README.md does not give `{COMMAND}`");
    shell.run(&format!("{COMMAND} --no-fail-fast"))
}

fn simulation(shell: &Shell) -> Result<()> {
    let sweeps = [
        "--mixed --seeds 0..120",
        "--harsh --seeds 0..210",
        "--hostile --seeds 0..520",
        "--regions --seeds 0..110",
        "--seeds 0..1040",
    ];
    let sim = format!("nice -n 19 target/debug/kedge-lab sim --threads {}", shell.cores);
    let sweep = |flags| shell.run(&format!("{sim} {flags}"));
    sweeps.map(sweep).into_iter().collect()
}

fn pytest(shell: &Shell, arguments: &str) -> Result<()> {
    shell.run(&format!(".venv/bin/python -m pytest -p no:cacheprovider {arguments}"))
}

fn ledgers_at_once(shell: &Shell) -> usize {
    (shell.cores / CORES_PER_LEDGER).max(1)
}

/// Spreads a folder's tests over processes, in the groups that pytest-xdist's `--dist` names.
fn pytest_spread(shell: &Shell, groups: &str, folder: &str) -> Result<()> {
    let processes = ledgers_at_once(shell);
    let plugin = "--disable-plugin-autoload -p xdist.plugin";
    pytest(shell, &format!("{plugin} --numprocesses {processes} --dist {groups} {folder}"))
}

/// Each open bug still shows, so a fix cannot leave its bug among the known issues.
fn open_bugs(shell: &Shell) -> Result<()> {
    shell.run(&format!(".venv/bin/python -m testing.open_bugs --jobs {}", ledgers_at_once(shell)))
}

/// The Python client and its marketplace, as pip installs them from a wheel that it builds.
fn python(shell: &Shell) -> Result<()> {
    shell.run(".venv/bin/pip install --quiet --no-index --no-build-isolation clients/python/")?;
    pytest_spread(shell, "loadfile", "clients/python")
}

/// A minute of real faults, and one small drill, which fails for no missed target. Both start the
/// `kedge` that is built beside them.
fn chaos(shell: &Shell) -> Result<()> {
    shell.run("target/debug/kedge-lab chaos --seconds 60 --seed 1")?;
    let small = "--quick --seconds 5 --rate 200 --proof-ms 20";
    shell.run(&format!("target/debug/kedge-lab scenario drill leader-delay {small}"))
}

/// A minute of real faults, judged by a client and a checker that were written from the documents.
fn review(shell: &Shell) -> Result<()> {
    pytest(shell, "testing/review/tests")?;
    shell.run(".venv/bin/python -m testing.review --quick --kedge target/debug/kedge")
}

/// A minute of backends that race for keys through three tellers, while nodes and tellers fail.
fn keyed(shell: &Shell) -> Result<()> {
    shell.run(".venv/bin/python -m testing.review.keyed --quick --kedge target/debug/kedge")
}

/// A minute of users who do what the clients advise, while leaders fail. The judge's own test is
/// left out, since its lies need more of a record than a slow machine may make.
fn promises(shell: &Shell) -> Result<()> {
    let flags = "--quick --no-falsify --kedge target/debug/kedge";
    shell.run(&format!(".venv/bin/python -m testing.review.promises {flags}"))
}

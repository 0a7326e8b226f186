//! What CI checks.
//!
//! Steps start programs by their paths in `target`. Another choice of packages or targets would
//! give dependencies other features, and cargo would compile them again under a running test.

use std::{collections::BTreeMap, env, fs, path::Path};

use anyhow::{Context, Result, ensure};

use crate::{
    schedule::{Check, Stage, Step},
    shell::Shell,
};

pub(crate) const WRITE_REFERENCE: &str = ".venv/bin/python scripts/docs/reference.py";
pub(crate) const CHECK_LINKS: &str = ".venv/bin/python scripts/docs/links.py";

/// About half of the time of its folder, so it is a step of its own.
const RESTORES: &str = "testing/losses/test_restores.py";
/// The files that run Schemathesis, which takes about half of the time of their folder.
const SCHEMAS: &str = "testing/web/test_schemathesis.py testing/web/test_teller.py";

/// Where there are too few cores to start all that are due, an earlier step goes first.
pub(crate) const STEPS: &[Step] = &[
    // Any other cargo command would quietly bring a stale lock file up to date.
    busy("lock", |shell| shell.run("cargo fetch --locked")),
    busy("typos", |shell| shell.run(".venv/bin/typos")),
    busy("ruff", |shell| shell.run(".venv/bin/ruff check --no-cache")),
    busy("mypy", mypy),
    busy("eslint-and-tsc", eslint_and_tsc),
    busy("links", |shell| shell.run(CHECK_LINKS)),
    busy("planted", planted),
    busy("format", |shell| shell.run("cargo fmt --all --check")).after("lock"),
    busy("dependencies", dependencies).after("lock"),
    busy("clippy", clippy).after("lock"),
    busy("docs", docs).after("clippy"),
    busy("build", |shell| shell.run("cargo build --workspace --tests --bins --examples"))
        .after("lock"),
    busy("build-lab", |shell| shell.run("nice cargo build --release -p kedge-lab")).after("lock"),
    busy("test", test).after("build"),
    busy("doctest", |shell| shell.run("cargo test --workspace --doc")).after("build"),
    // The program as users build it, with none of the features that only tests turn on.
    busy("build-kedge", |shell| shell.run("nice cargo build --release")).after("build-lab"),
    busy("simulation", |shell| simulate(shell, "--seeds 0..2000")).after("build-lab"),
    busy("harsh", |shell| simulate(shell, "--harsh --seeds 0..400")).after("build-lab"),
    busy("hostile", |shell| simulate(shell, "--hostile --seeds 0..1000")).after("build-lab"),
    busy("regions", |shell| simulate(shell, "--regions --seeds 0..200")).after("build-lab"),
    busy("mixed", |shell| simulate(shell, "--mixed --seeds 0..300")).after("build-lab"),
    live("reference", |shell| shell.run_with(WRITE_REFERENCE, ["--check"])).after("build"),
    live("open-bugs", open_bugs).after("build"),
    live("frozen", |shell| pytest(shell, "testing/frozen")).after("build"),
    live("losses", |shell| pytest_without(shell, "testing/losses", RESTORES)).after("build"),
    live("restores", |shell| pytest(shell, RESTORES)).after("build"),
    live("web", |shell| pytest_without(shell, "testing/web", SCHEMAS)).after("build"),
    live("schemas", |shell| pytest(shell, SCHEMAS)).after("build"),
    live("python", python).after("build"),
    live("typescript", |shell| shell.run("clients/typescript/test/run.sh")).after("build"),
    live("go", |shell| pytest(shell, "clients/go")).after("build"),
    live("tutorial", |shell| pytest(shell, "testing/tutorial")).after("build-kedge"),
    live("package", |shell| pytest(shell, "testing/package")).after("build-kedge"),
    live("chaos", chaos).after("build"),
    live("review", review).after("build"),
    live("promises", promises).after("build"),
    live("keyed", keyed).after("build"),
    live("books", |shell| pytest(shell, "testing/books")).after("build"),
];

const fn busy(name: &'static str, check: Check) -> Step {
    Step { name, stage: Stage::Busy, needs: None, check }
}

const fn live(name: &'static str, check: Check) -> Step {
    Step { name, stage: Stage::Live, needs: None, check }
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

pub(crate) fn clippy(shell: &Shell) -> Result<()> {
    shell.run("cargo clippy --profile unoptimised --workspace --all-targets -- --deny warnings")
}

fn docs(shell: &Shell) -> Result<()> {
    shell.run(
        "cargo doc --profile unoptimised --workspace --no-deps --document-private-items --keep-going",
    )
}

/// Runs the test command that the README gives, word for word, on a line of its own.
fn test(shell: &Shell) -> Result<()> {
    const COMMAND: &str = "cargo nextest run --workspace";
    let readme = fs::read_to_string("README.md").context("reading README.md")?;
    let gives = |line: &str| line.split('#').next().is_some_and(|code| code.trim() == COMMAND);
    ensure!(readme.lines().any(gives), "README.md does not give `{COMMAND}`");
    shell.run(COMMAND)
}

/// The simulator reads no real clock, so it can make do with the cores that the tests leave idle.
/// Each sweep has a thread for every core, so together they would outweigh provers at a lesser niceness.
fn simulate(shell: &Shell, flags: &str) -> Result<()> {
    shell.run(&format!("nice -n 19 target/release/kedge-lab sim {flags}"))
}

fn pytest(shell: &Shell, arguments: &str) -> Result<()> {
    shell.run(&format!(".venv/bin/python -m pytest -p no:cacheprovider {arguments}"))
}

/// Runs all of a folder but the `files` that another step runs.
fn pytest_without(shell: &Shell, folder: &str, files: &str) -> Result<()> {
    let ignored = Vec::from_iter(files.split_whitespace().map(|it| format!("--ignore={it}")));
    pytest(shell, &format!("{folder} {}", ignored.join(" ")))
}

/// Each open bug still shows, so a fix cannot leave its bug among the known issues.
fn open_bugs(shell: &Shell) -> Result<()> {
    shell.run(".venv/bin/python -m testing.open_bugs")
}

/// The Python client and its marketplace, as pip installs them from a wheel that it builds.
fn python(shell: &Shell) -> Result<()> {
    shell.run(".venv/bin/pip install --quiet --no-index --no-build-isolation clients/python/")?;
    pytest(shell, "clients/python")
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

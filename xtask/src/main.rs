//! `cargo xtask ci` is all of continuous integration, and runs the same on any machine.
//!
//! It needs `typos`, `cargo-machete`, Chromium, Prometheus and the Python packages in `.venv`, which
//! `.ci/run` installs.

use std::{fs, path::Path, process::Command, time::Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::{Parser, builder::PossibleValuesParser};

/// A name, and a check that passes or says why not.
type Step = (&'static str, fn() -> Result<()>);

/// The lock file comes first, before cargo can bring it up to date. The rest go from quick to slow.
const STEPS: &[Step] = &[
    ("lock", lock_file),
    ("format", || run("cargo fmt --all --check")),
    ("typos", || run("typos")),
    ("planted", planted),
    ("dependencies", || run("cargo-machete")),
    ("clippy", || run("cargo clippy --workspace --all-targets -- --deny warnings")),
    ("docs", || run("cargo doc --workspace --no-deps --document-private-items --keep-going")),
    ("test", || run_from_readme("cargo test --workspace")),
    ("web", web),
    ("python", python),
    ("tutorial", || run(".venv/bin/python -m pytest -p no:cacheprovider testing/tutorial")),
    ("simulation", || run("cargo run --release --package kedge-lab -- sim --seeds 0..2000")),
    ("harsh", || run("cargo run --release --package kedge-lab -- sim --harsh --seeds 0..400")),
    ("hostile", || run("cargo run --release --package kedge-lab -- sim --hostile --seeds 0..1000")),
    ("chaos", chaos),
    ("review", review),
    ("promises", promises),
];

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Runs every check, and reports all that fail.
    Ci {
        /// Runs only these steps.
        #[arg(value_parser = PossibleValuesParser::new(STEPS.iter().map(|step| step.0)))]
        only: Vec<String>,
    },
}

fn main() -> Result<()> {
    let Task::Ci { only } = Task::parse();
    std::env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."))?;

    let wanted = |step: &&Step| only.is_empty() || only.iter().any(|name| name == step.0);
    let mut failed = Vec::new();
    for (name, check) in STEPS.iter().filter(wanted) {
        eprintln!("==> {name}");
        let start = Instant::now();
        match check() {
            Ok(()) => eprintln!("==> {name} passed in {:.1?}", start.elapsed()),
            Err(error) => {
                eprintln!("==> {name} FAILED: {error:#}");
                failed.push(*name);
            }
        }
    }
    ensure!(failed.is_empty(), "to repeat what failed: cargo xtask ci {}", failed.join(" "));
    Ok(())
}

/// The lock file is up to date, and anybody can fetch all that it names.
fn lock_file() -> Result<()> {
    const PUBLIC: &str = r#"source = "registry+https://github.com/rust-lang/crates.io-index""#;
    let lock = fs::read_to_string("Cargo.lock").context("reading Cargo.lock")?;
    if let Some(line) = lock.lines().find(|line| line.starts_with("source") && *line != PUBLIC) {
        bail!("Cargo.lock names a source other than crates.io: {line}");
    }
    run("cargo fetch --locked")
}

/// Every planted bug still applies. `testing/lab/planted/run.sh` is what tests them, and is slow.
fn planted() -> Result<()> {
    for entry in fs::read_dir("testing/lab/planted")? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == "patch") {
            run(&format!("git apply --check {}", path.display()))?;
        }
    }
    Ok(())
}

/// All that is served over HTTP, tried by clients that share no code with it.
fn web() -> Result<()> {
    run("cargo build --workspace")?;
    run(".venv/bin/python -m pytest testing/web")
}

/// The Python client and its shop, as pip installs them.
fn python() -> Result<()> {
    run("cargo build --workspace")?;
    run(".venv/bin/pip install --quiet --no-index --no-build-isolation clients/python/")?;
    run(".venv/bin/mypy --strict --cache-dir target/mypy clients/python/src")?;
    run(".venv/bin/mypy --strict --cache-dir target/mypy clients/python/examples")?;
    run(".venv/bin/python -m pytest clients/python")
}

/// A minute of real faults, and one small drill, which fails for no missed target. Both start the
/// `kedge` that is built beside them.
fn chaos() -> Result<()> {
    run("cargo build --workspace")?;
    run("cargo run --package kedge-lab -- chaos --seconds 60 --seed 1")?;
    let small = "--quick --seconds 5 --rate 200 --proof-ms 20";
    run(&format!("cargo run --package kedge-lab -- scenario drill leader-delay {small}"))
}

/// Another minute of them, judged by a client and a checker that were written from the documents.
fn review() -> Result<()> {
    run("cargo build --workspace")?;
    run(".venv/bin/python -m pytest -p no:cacheprovider testing/review/tests")?;
    run(".venv/bin/python -m testing.review --quick --kedge target/debug/kedge")
}

/// A minute of users who do what the clients advise, while leaders fail. The judge's own test is
/// left out, since its lies need more of a record than a slow machine may make.
fn promises() -> Result<()> {
    run("cargo build --workspace --example obedient_wallet")?;
    run("cargo build --workspace")?;
    run(
        ".venv/bin/python -m testing.review.promises --quick --no-falsify --kedge target/debug/kedge",
    )
}

/// Runs a command that the README must give, word for word, on a line of its own.
fn run_from_readme(command: &str) -> Result<()> {
    let readme = fs::read_to_string("README.md").context("reading README.md")?;
    let gives = |line: &str| line.split('#').next().is_some_and(|code| code.trim() == command);
    ensure!(readme.lines().any(gives), "README.md does not give `{command}`");
    run(command)
}

/// Runs a command whose words hold no spaces.
fn run(command: &str) -> Result<()> {
    let mut words = command.split_whitespace();
    let status = Command::new(words.next().context("the command is empty")?)
        .args(words)
        .env("RUSTDOCFLAGS", "--deny warnings")
        .status()
        .with_context(|| format!("cannot start `{command}` (.ci/run installs the tools)"))?;
    ensure!(status.success(), "`{command}` ended with {status}");
    Ok(())
}

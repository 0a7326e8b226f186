//! Runs commands, and sends what they print to the terminal or to a step's log.

use std::{
    env,
    ffi::OsStr,
    fs::File,
    io::Write,
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};

/// Where commands print, and what they may use. A command is given as one line, whose words hold no spaces.
pub(crate) struct Shell {
    /// Commands print to the terminal if there is none.
    log: Option<File>,
    /// How many cores its commands may keep busy.
    pub(crate) cores: usize,
    /// Where its commands make their temporary files, if not in the usual place.
    pub(crate) scratch: Option<PathBuf>,
}

impl Shell {
    pub(crate) fn to_terminal(cores: usize) -> Self {
        Self { log: None, cores, scratch: None }
    }

    pub(crate) fn to_log(log: File, cores: usize) -> Self {
        Self { log: Some(log), cores, scratch: None }
    }

    /// Runs a command that must succeed.
    pub(crate) fn run(&self, line: &str) -> Result<()> {
        self.run_with(line, [""; 0])
    }

    /// Runs a command with further arguments, which may hold spaces.
    pub(crate) fn run_with(
        &self,
        line: &str,
        arguments: impl IntoIterator<Item: AsRef<OsStr>>,
    ) -> Result<()> {
        finish(line, self.command(line)?.args(arguments)).map(drop)
    }

    /// Runs a command that must succeed, and gives its stdout.
    pub(crate) fn read(&self, line: &str) -> Result<String> {
        finish(line, self.command(line)?.stdout(Stdio::piped()))
    }

    fn command(&self, line: &str) -> Result<Command> {
        let mut words = line.split_whitespace();
        let mut command = Command::new(words.next().context("the command is empty")?);
        command.args(words).env("RUSTDOCFLAGS", "--deny warnings");
        command
            .envs(["CARGO_BUILD_JOBS", "RUST_TEST_THREADS"].map(|it| (it, self.cores.to_string())));
        command.envs(self.scratch.iter().map(|folder| ("TMPDIR", folder)));
        // `cargo run` sets these for xtask. The build script of `ring` watches them, so passing them
        // on would rebuild it, and every crate above it, after each plain cargo command.
        for (name, _) in env::vars_os() {
            let text = name.to_string_lossy();
            if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
                command.env_remove(&name);
            }
        }
        match &self.log {
            None => {
                println!("$ {line}");
                command.stdout(Stdio::inherit()).stderr(Stdio::inherit());
            }
            Some(file) => {
                writeln!(&*file, "$ {line}")?;
                command.stdout(file.try_clone()?).stderr(file.try_clone()?);
            }
        }
        Ok(command)
    }
}

fn finish(line: &str, command: &mut Command) -> Result<String> {
    let output = command
        .output()
        .with_context(|| format!("cannot start `{line}` (.ci/run installs the tools)"))?;
    ensure!(output.status.success(), "`{line}` ended with {}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}

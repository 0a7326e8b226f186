//! Arguments that name a file or a folder.

use std::{any::TypeId, path::PathBuf};

use anyhow::{Result, ensure};
use clap::{
    Arg, Command,
    builder::{PathBufValueParser, TypedValueParser},
};

/// Has every path among the arguments of `command`, and of its subcommands, refuse a URL. To the
/// system, `s3://bucket/monday` is a path within a folder named `s3:`.
pub(crate) fn local_only(command: Command) -> Command {
    let restrict = |arg: Arg| {
        let is_path = arg.get_value_parser().type_id() == TypeId::of::<PathBuf>();
        if is_path { arg.value_parser(PathBufValueParser::new().try_map(local)) } else { arg }
    };
    command.mut_args(restrict).mut_subcommands(local_only)
}

fn local(path: PathBuf) -> Result<PathBuf> {
    let text = path.to_string_lossy();
    let is_url = text.split_once("://").is_some_and(|(scheme, _)| !scheme.contains('/'));
    ensure!(!is_url, "that is a URL; give a path on this machine, and copy the files yourself");
    Ok(path)
}

//! `kedge settings`

use anyhow::Result;
use kedge_node::Settings;

use crate::output;

pub(crate) fn run() -> Result<()> {
    let defaults = Settings::from_table(toml::Table::new())?;
    output::print_line(toml::to_string(&defaults)?.trim_end())
}

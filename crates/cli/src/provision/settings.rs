//! A node's `node.toml`. It begins as the topology says, and from then on it is the operator's.

use std::{fs, io::ErrorKind};

use anyhow::{Context, Result};
use kedge_ledger::NodeId;
use kedge_node::{Assignment, NodeFile, file};
use toml::{Table, Value};
use toml_edit::{DocumentMut, Item, TableLike};

use super::{Ledger, PUBLIC, Topology, create_private_folder, write_file};

impl Ledger {
    /// Writes the file afresh, from the topology.
    pub(super) fn write_settings(&self, node: NodeId) -> Result<()> {
        let text = toml::to_string(&node_file(&self.topology, node)?)?;
        create_private_folder(&self.node_folder(node))?;
        write_file(&self.node_folder(node).join(file::SETTINGS), text, PUBLIC)
    }

    /// Writes into the file what the topology has changed since `before`, and what the file lacks.
    /// All else stays as the operator left it, comments included.
    pub(crate) fn update_settings(&self, node: NodeId, before: &Topology) -> Result<()> {
        let path = self.node_folder(node).join(file::SETTINGS);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return self.write_settings(node),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut document: DocumentMut =
            text.parse().with_context(|| format!("mend {}, and run this again", path.display()))?;
        let mut old = Table::try_from(node_file(before, node)?)?;
        // An interface that the operator chose belongs to the machine that the node has left.
        if before.address(node)?.peers() != self.topology.address(node)?.peers() {
            old.remove("listen");
        }
        let new = Table::try_from(node_file(&self.topology, node)?)?;
        merge(document.as_table_mut(), Some(&old), &new)?;
        write_file(&path, document.to_string(), PUBLIC)
    }
}

fn node_file(topology: &Topology, node: NodeId) -> Result<NodeFile> {
    let (address, mut settings) = (topology.address(node)?, topology.settings.clone());
    if let Some(priority) = topology.priority(node) {
        Assignment::new("leadership.priority", priority).apply(&mut settings);
    }
    let (zone, listen) = (address.zone.clone(), address.listen());
    Ok(NodeFile { node, zone, data: "data".into(), listen, settings })
}

fn merge(file: &mut dyn TableLike, old: Option<&Table>, new: &Table) -> Result<()> {
    for (key, value) in new {
        let was = old.and_then(|old| old.get(key));
        if let Value::Table(new) = value {
            let inner = file.entry(key).or_insert_with(toml_edit::table).as_table_like_mut();
            let inner = inner.with_context(|| format!("`{key}` in node.toml is not a table"))?;
            merge(inner, was.and_then(Value::as_table), new)?;
        } else if was != Some(value) || !file.contains_key(key) {
            *file.entry(key).or_insert(Item::None) = Item::Value(value.to_string().parse()?);
        }
    }
    Ok(())
}

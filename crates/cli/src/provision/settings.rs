//! A node's `node.toml`. It begins as the topology says, and from then on it is the operator's.
//!
//! So a command writes into it only what differs from the topology. That would miss a move which got as
//! far as this file and was then given up, so each move is noted until the topology has been written.

use std::{collections::BTreeSet, fs, io::ErrorKind};

use anyhow::{Context, Result};
use kedge_ledger::NodeId;
use kedge_node::{Assignment, NodeFile, file};
use toml::{Table, Value};
use toml_edit::{DocumentMut, Item, TableLike};

use super::{Address, Ledger, OPERATOR, PUBLIC, Topology, create_private_folder, sync, write_file};
use crate::output;

/// The settings that a move may have taken ahead of the topology: a node and a key on each line.
const MOVING: &str = "operator/moving";
const LISTEN: &str = "listen";
const ZONE: &str = "zone";
const PRIORITY: &str = "priority";
const LEADERSHIP: &str = "leadership";
const RETENTION: [&str; 2] = ["disk", "retention_blocks"];
/// The keys that no node starts without.
const REQUIRED: [&[&str]; 4] = [&["node"], &["data"], &[LISTEN, "peers"], &[LISTEN, "clients"]];

impl Ledger {
    /// Writes the file afresh, from the topology.
    pub(super) fn write_settings(&self, node: NodeId) -> Result<()> {
        self.write_node_file(&node_file(&self.topology, node)?)
    }

    fn write_node_file(&self, contents: &NodeFile) -> Result<()> {
        let folder = self.node_folder(contents.node);
        create_private_folder(&folder)?;
        Ok(write_file(&folder.join(file::SETTINGS), toml::to_string(contents)?, PUBLIC)?)
    }

    /// Writes into the file what the topology has changed since `before`, and any required key that
    /// it lacks. All else stays as the operator left it, comments included, and what was taken out stays out.
    pub(crate) fn update_settings(&self, node: NodeId, before: &Topology) -> Result<()> {
        let path = self.node_folder(node).join(file::SETTINGS);
        let moved = self.note_move(node, before)?;
        let text = match kedge_text::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return self.remake_settings(node),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut document: DocumentMut =
            text.parse().with_context(|| format!("mend {}, and run this again", path.display()))?;
        let mut old = Table::try_from(node_file(before, node)?)?;
        let new = Table::try_from(node_file(&self.topology, node)?)?;
        for key in moved {
            let path: &[&str] = if key == PRIORITY { &[LEADERSHIP, key] } else { &[key] };
            // Even an interface that the operator chose belongs to the machine that the node has left.
            forget(&mut old, path);
            take_out(document.as_table_mut(), Some(&new), path);
        }
        for path in REQUIRED {
            if path.iter().try_fold(document.as_item(), |item, key| item.get(key)).is_none() {
                forget(&mut old, path);
            }
        }
        merge(document.as_table_mut(), Some(&old), &new)?;
        if document.to_string() == text {
            // A command that was killed may have replaced the file, and not synced its name.
            return Ok(sync(&self.node_folder(node))?);
        }
        Ok(write_file(&path, document.to_string(), PUBLIC)?)
    }

    /// The topology may have settings that the operator has since taken out of every node's file.
    /// A retention is left out, because what it deletes cannot be brought back.
    fn remake_settings(&self, node: NodeId) -> Result<()> {
        output::remark!(
            "WARNING: this folder has no node.toml for {node}, so it gets one with the topology's \
             settings, but with no `retention_blocks`, which deletes history for good. Compare it with \
             that of a running node, and add a retention if this one should prune. The topology has:\n{}",
            self.topology.settings
        );
        let mut contents = node_file(&self.topology, node)?;
        forget(&mut contents.settings, &RETENTION);
        self.write_node_file(&contents)
    }

    /// Brings the settings of every node that has been moving into line with the topology, which
    /// must be the one on disk.
    pub(crate) fn end_moves(&self) -> Result<()> {
        let notes = self.read_or_nothing(MOVING)?;
        if notes.is_empty() {
            return Ok(());
        }
        for (node, _) in self.topology.nodes() {
            if !noted_keys(&notes, node).is_empty() && self.node_folder(node).exists() {
                self.update_settings(node, &self.topology)?;
            }
        }
        let path = self.folder.join(MOVING);
        let removed = fs::remove_file(&path).and_then(|()| sync(&self.folder.join(OPERATOR)));
        removed.with_context(|| format!("cannot remove {}", path.display()))
    }

    /// Notes which keys `node`'s move since `before` changes. Gives those, and any that were noted already.
    fn note_move(&self, node: NodeId, before: &Topology) -> Result<BTreeSet<&'static str>> {
        let (old, new) = (before.address(node)?, self.topology.address(node)?);
        let mut notes = self.read_or_nothing(MOVING)?;
        let mut keys = noted_keys(&notes, node);
        let changes = [
            (LISTEN, old.peers() != new.peers()),
            (ZONE, old.zone != new.zone),
            (PRIORITY, before.priority(node) != self.topology.priority(node)),
        ];
        for (key, is_changed) in changes {
            if is_changed && keys.insert(key) {
                notes += &format!("{node} {key}\n");
            }
        }
        if changes.iter().any(|&(_, is_changed)| is_changed) {
            write_file(&self.folder.join(MOVING), notes, PUBLIC)?;
        }
        Ok(keys)
    }
}

fn noted_keys(notes: &str, node: NodeId) -> BTreeSet<&'static str> {
    let is_noted = |key: &&str| notes.lines().any(|line| line == format!("{node} {key}"));
    [LISTEN, ZONE, PRIORITY].into_iter().filter(is_noted).collect()
}

fn node_file(topology: &Topology, node: NodeId) -> Result<NodeFile> {
    Ok(topology.file_for(node, topology.address(node)?, topology.priority(node)))
}

impl Topology {
    /// The file of the node or the spare that is called `node`.
    pub(super) fn file_for<Name>(
        &self,
        node: Name,
        address: &Address,
        priority: Option<u8>,
    ) -> NodeFile<Name> {
        let mut settings = self.settings.clone();
        if let Some(priority) = priority {
            Assignment::new("leadership.priority", priority).apply(&mut settings);
        }
        let (zone, listen) = (address.zone.clone(), address.listen());
        NodeFile { node, zone, data: "data".into(), listen, settings }
    }
}

/// Takes the key at `path` out of `file`, if `new` lacks it.
fn take_out(file: &mut dyn TableLike, new: Option<&Table>, path: &[&str]) {
    let Some((&key, rest)) = path.split_first() else { return };
    let new = new.and_then(|new| new.get(key));
    if rest.is_empty() {
        if new.is_none() {
            file.remove(key);
        }
    } else if let Some(inner) = file.get_mut(key).and_then(Item::as_table_like_mut) {
        take_out(inner, new.and_then(Value::as_table), rest);
        if inner.is_empty() {
            file.remove(key);
        }
    }
}

/// Takes out the key at `path`. If [`merge`] is given `old`, it then writes that key, whatever the file says.
fn forget(old: &mut Table, path: &[&str]) {
    match path {
        [] => {}
        [key] => drop(old.remove(*key)),
        [key, rest @ ..] => {
            if let Some(Value::Table(inner)) = old.get_mut(*key) {
                forget(inner, rest);
            }
        }
    }
}

/// Writes into `file` each value in which `new` differs from `old`.
fn merge(file: &mut dyn TableLike, old: Option<&Table>, new: &Table) -> Result<()> {
    for (key, value) in new {
        let was = old.and_then(|old| old.get(key));
        if was == Some(value) {
            continue;
        }
        if let Value::Table(new) = value {
            let inner = file.entry(key).or_insert_with(toml_edit::table).as_table_like_mut();
            let inner = inner.with_context(|| format!("`{key}` in node.toml is not a table"))?;
            merge(inner, was.and_then(Value::as_table), new)?;
        } else {
            *file.entry(key).or_insert(Item::None) = Item::Value(value.to_string().parse()?);
        }
    }
    Ok(())
}

//! Fixing each endpoint's start in the relay's file, where it outlasts the folder of cursors.

use std::{os::unix::fs::PermissionsExt, path::Path};

use kedge_client::Client;
use kedge_events::Position;
use toml_edit::{DocumentMut, Item, TableLike, Value};

use crate::{Config, Error, check_for_renaming, cursor::CursorFile};

/// Writes a cursor as the `from` of each endpoint that has no fixed one. That is its cursor in `state`
/// if it has one, and otherwise the ledger's for now. Gives those endpoints' names, and the cursors.
pub async fn set_up(config: &Config, state: &Path) -> Result<Vec<(String, String)>, Error> {
    let (ledger, client) = (config.cluster.genesis.id(), Client::connect(&config.cluster)?);
    let open = |name| CursorFile::open(state, name, ledger);
    let cursors =
        config.endpoints.iter().map(|it| open(&it.name)).collect::<Result<Vec<_>, _>>()?;
    if state.exists() {
        check_for_renaming(state, &cursors)?;
    }
    let mut starts = Vec::new();
    for (endpoint, cursor) in config.endpoints.iter().zip(cursors).filter(|it| it.0.from.is_none())
    {
        let position = match cursor.reached() {
            Some(progress) => progress.cursor(),
            None => Position::end_of(client.cut(None).await.map_err(Error::Ledger)?.height),
        };
        starts.push((endpoint.name.clone(), position.text(ledger)));
    }
    if !starts.is_empty() {
        write_starts(&config.path, &starts)?;
    }
    Ok(starts)
}

/// The rest of the file stays as it is, with its comments, its mode and any link to it.
fn write_starts(path: &Path, starts: &[(String, String)]) -> Result<(), Error> {
    let unreadable = |error| Error::of_file(path, error);
    let text = kedge_text::read_to_string(path).map_err(unreadable)?;
    let mut document: DocumentMut = text.parse().map_err(|error| Error::of_file(path, error))?;
    let tables: Vec<&mut dyn TableLike> = match &mut document["endpoint"] {
        Item::ArrayOfTables(all) => all.iter_mut().map(|it| it as _).collect(),
        Item::Value(Value::Array(all)) => {
            all.iter_mut().filter_map(|it| Some(it.as_inline_table_mut()? as _)).collect()
        }
        _ => Vec::new(),
    };
    for table in tables {
        let name = table.get("name").and_then(Item::as_str);
        if let Some((_, cursor)) = starts.iter().find(|(it, _)| Some(it.as_str()) == name) {
            let (mut value, item) =
                (Value::from(cursor), table.entry("from").or_insert(Item::None));
            if let Some(old) = item.as_value() {
                value.decor_mut().clone_from(old.decor());
            }
            *item = value.into();
        }
    }
    let target = path.canonicalize().map_err(unreadable)?;
    let mode = target.metadata().map_err(unreadable)?.permissions().mode() & 0o777;
    Ok(kedge_files::write_file(&target, document.to_string(), mode)?)
}

//! Generates the messages and services from the schema, with no need for `protoc`.

use std::{env, error::Error, fs, path::Path};

use protox::prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let schema = protox::compile(["kedge/v1/ledger.proto", "kedge/v1/node.proto"], ["proto"])?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("schema.bin"), schema.encode_to_vec())?;
    Ok(tonic_prost_build::configure().bytes(".").btree_map(".").compile_fds(schema)?)
}

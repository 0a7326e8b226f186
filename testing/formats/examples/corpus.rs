//! Writes the fuzzer's first inputs into the folder that it is given.

use std::{env, error::Error, fs, path::PathBuf};

use kedge_formats::DECODERS;

fn main() -> Result<(), Box<dyn Error>> {
    let folder = PathBuf::from(env::args_os().nth(1).ok_or("usage: corpus FOLDER")?);
    fs::create_dir_all(&folder)?;
    for (choice, decoder) in (0u8..).zip(DECODERS) {
        for (number, seed) in decoder.seeds().iter().enumerate() {
            let name = format!("{}-{number}", decoder.name.replace('/', "-"));
            fs::write(folder.join(name), [&[choice], &seed[..]].concat())?;
        }
    }
    Ok(())
}

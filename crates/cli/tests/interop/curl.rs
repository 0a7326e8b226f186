//! The `curl` command that `kedge dev` prints.

use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{BALANCE, Dev, money, succeed};

#[test]
fn the_line_that_dev_prints_pays_once_even_after_a_restart() {
    let mut dev = Dev::empty();
    let mut command = dev.command();
    command.args(["--accounts", "10", "--proof-ms", "5"]);
    for replayed in [false, true] {
        let line = dev.run(&mut command).expect("curl ");
        let answer: Value =
            serde_json::from_str(&succeed(Command::new("sh").args(["-c", &line]))).unwrap();
        assert_eq!(
            (&answer["status"], &answer["replayed"]),
            (&json!("credited"), &json!(replayed))
        );
        assert_eq!(money(&dev.ask("balance 2")["accounts"][0]["balance"]), BALANCE + 250);
        dev.stop(Signal::TERM);
    }
}

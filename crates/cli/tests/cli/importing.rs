//! `kedge import`, and the commands that work on what it has opened.

use std::{
    fs,
    process::{Command, Stdio},
};

use kedge_client::{Client, Fate};
use kedge_ledger::{
    AccountId, AccountName, Amount, Currency, Order, Orders, Reference, Signed, Transfer,
};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    common::{Dev, PATIENCE, Process, eventually, kedge, refuse, succeed},
    treasury::restored,
};

fn write(dev: &Dev, name: &str, text: impl AsRef<[u8]>) {
    fs::write(dev.path().join(name), text).unwrap();
}

fn shown(dev: &Dev, name: &str, fields: &[&str]) -> Vec<Value> {
    let account = dev.ask(&format!("account show @{name}"));
    fields.iter().map(|&field| account[field].clone()).collect()
}

fn issued_euros(dev: &Dev) -> Value {
    dev.ask("currency")["currencies"][1]["issued"].clone()
}

fn new_key(dev: &Dev, file: &str) -> String {
    succeed(kedge(["key", "new", file]).current_dir(dev.path())).trim().to_owned()
}

#[test]
fn an_import_pays_each_line_once_though_its_file_is_edited_and_its_ledger_restored() {
    let dev = Dev::with_teller(&[]);
    let bob = new_key(&dev, "bob.key");
    let lines = format!(
        "alice,EUR,1200,,\n0042,EUR,\"-300\",500,\ndeep,EUR,\"-70\",20,\nbob,usd,9,,{bob}\nnil,EUR,0,,\n"
    );
    write(&dev, "all.csv", format!("name,currency,balance,limit,owner\n{lines}"));
    let sums = json!({ "code": "EUR", "lines": 4, "new": 4, "balances": "1200", "debts": "370", "limits": "520" });
    assert_eq!(dev.ask("import all.csv --dry-run")["currencies"][1], sums);
    refuse(&mut dev.command_line("balance @alice"), "no account has the name");
    assert_eq!(dev.ask("import all.csv")["currencies"][1], sums);
    let money = ["balance", "limit", "available"];
    assert_eq!(shown(&dev, "0042", &money), ["-300", "500", "200"]);
    assert_eq!(shown(&dev, "deep", &money), ["-70", "20", "0"]);
    assert_eq!(shown(&dev, "bob", &["balance", "owner"]), ["9", &bob]);
    assert_eq!(issued_euros(&dev), "1400");
    let custodian = shown(&dev, "alice", &["owner"]).remove(0);

    // An account that has been used since does not differ from its line. One whose line was changed does.
    dev.ask("transfer pay @alice @nil 200 --currency EUR");
    assert_eq!(dev.ask("import all.csv")["currencies"][1]["new"], 0);
    write(&dev, "edited.csv", "Name;Balance\r\ncarol;5\r\nalice;1000\r\nnil;77\r\n");
    refuse(&mut dev.command_line("import edited.csv"), "give --currency");
    refuse(&mut dev.command_line("import edited.csv --currency EUR"), "line 4: account");
    write(&dev, "resaved.csv", "name,currency,balance\n42,EUR,1\n");
    refuse(&mut dev.command_line("import resaved.csv"), "`0042` is open already");
    write(&dev, "cards.csv", "name,balance\n4000123412341234,0\n4000123412349990,0\n");
    dev.ask("import cards.csv --currency EUR --round-names");
    write(&dev, "cards.csv", "name,balance\n4000123412341230,0\n4000123412349990,0\n");
    refuse(&mut dev.command_line("import cards.csv --currency EUR"), "line 2: a spreadsheet may");
    dev.ask("import cards.csv --currency EUR --distinct-zeros --dry-run");
    assert_eq!(issued_euros(&dev), "1405");

    // An owner who gives its account back to the importer is not funded again.
    let export = succeed(&mut dev.command_line("export --all"));
    let till = export.lines().find(|it| {
        it.contains(",EUR,")
            && !it.contains(custodian.as_str().unwrap())
            && !it.starts_with("131071,")
    });
    let stager = till.unwrap().split(',').nth(4).unwrap();
    dev.ask(&format!("account rekey @bob --owner {stager} --key bob.key"));
    refuse(&mut dev.command_line("import all.csv"), "may have had its balance");
    // One that the importer has only opened is funded, though it has been paid meanwhile.
    dev.ask(&format!("account open early --owner {stager}"));
    dev.ask("pay 1 @early 3");
    write(&dev, "early.csv", "name,currency,balance\nearly,USD,40\n");
    dev.ask("import early.csv");
    assert_eq!(
        [shown(&dev, "bob", &["balance"]), shown(&dev, "early", &["balance"])],
        [["9"], ["43"]]
    );

    let hold = dev.ask("hold place @alice @carol 100 --currency EUR");
    dev.ask("account freeze @nil");
    dev.ask("backup backup");
    let (before, file) =
        (succeed(&mut dev.command_line("export --all")), dev.path().join("all.csv"));
    let lost = dev.ask("account open late")["id"].clone();
    let old = dev.into_folder();
    let mut dev = restored(&old, "--genesis operator/genesis.bin");
    assert_eq!(succeed(&mut dev.command_line("export --all")), before);
    dev.stop(Signal::TERM);
    dev.resume_with_teller();
    refuse(&mut dev.command_line(&format!("import {}", file.display())), "line 5: account");
    succeed(kedge(["teller", "accept-restore", "--config"]).arg(dev.path().join("teller")));
    assert_eq!(dev.ask("hold list @alice")["holds"][0]["amount"], hold["amount"]);
    // Any name of its bucket could otherwise get the lost account's number, and the payments to it.
    assert_ne!(dev.ask("account open late")["id"], lost);
    assert_eq!((issued_euros(&dev), &dev.ask("audit")["ok"]), (json!("1405"), &json!(true)));
}

#[test]
fn a_name_that_may_be_rounded_is_refused_until_it_is_confirmed_and_is_then_still_compared() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    let import = |names: &[u64]| {
        let lines = String::from_iter(names.iter().map(|name| format!("{name},EUR,5\n")));
        write(&dev, "cards.csv", format!("name,currency,balance\n{lines}"));
        dev.command_line("import cards.csv")
    };
    let [ann, bob, cat] = [4000123412341234, 4000567856785677, 4000999988887770];
    refuse(&mut import(&[ann, bob, cat]), "line 4: a spreadsheet may have rounded");
    succeed(import(&[ann, bob, cat]).arg("--round-names"));
    // Cut off, rounded up, and whole after it was imported rounded.
    for (names, open) in [([ann - 4, bob, cat], ann), ([bob + 3, ann, cat], bob)] {
        refuse(import(&names).arg("--round-names"), &format!("line 2: `{open}` is open already"));
    }
    refuse(&mut import(&[cat + 2, ann, bob]), &format!("line 2: `{cat}` is open already"));
    let cause = "line 2: a spreadsheet may have rounded";
    refuse(&mut import(&[6000123412341230000, 6000123412341239876]), cause);
    let half_rounded = (0..40).map(|it| 5000000000000000 + it * 7770 + it % 2);
    refuse(&mut import(&Vec::from_iter(half_rounded)), cause);
    assert_eq!(issued_euros(&dev), "15");

    let in_sequence = Vec::from_iter(7000000000000001..=7000000000000040);
    for count in [19, 40] {
        succeed(import(&in_sequence[..count]).arg("--round-names"));
    }
    assert_eq!(issued_euros(&dev), "215");
    let sub_accounts = (0..40).map(|it| 8000000000000000 + it / 2 * 100 + it % 2);
    for names in
        [Vec::from_iter(sub_accounts), Vec::from_iter((0..20).map(|it| 10u64.pow(17) + it))]
    {
        succeed(import(&names).args(["--dry-run", "--round-names"]));
    }
    write(&dev, "blank.csv", "name,currency,balance\n,EUR,5\n");
    refuse(&mut dev.command_line("import blank.csv"), "is no name");
}

#[test]
fn a_respelled_name_is_not_funded_again_among_any_number_of_new_ones() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    let import = |names: &str, balance| {
        let lines = names.split(' ').map(|name| format!("{name},EUR,{balance}\n"));
        write(&dev, "names.csv", format!("name,currency,balance\n{}", String::from_iter(lines)));
        dev.command_line("import names.csv")
    };
    let first = "10-12 1001.10 true 000417 12.345.678";
    succeed(&mut import(first, 5));
    for saved in ["12-Oct", "1001.1", "WAHR"] {
        refuse(&mut import(saved, 5), "line 2: a spreadsheet may have changed this name");
    }
    refuse(&mut import("12345678", 6), "`12.345.678` is open already");
    let many = String::from_iter((200_001..230_001).map(|it| format!("{it} ")));
    refuse(&mut import(&format!("{many}417"), 5), "`000417` is open already");
    assert_eq!(issued_euros(&dev), "25");
    // A longer file leaves nobody out, and nobody who is left out began with 7.
    succeed(&mut import(&format!("{first} 11-12"), 5));
    succeed(&mut import("3-14", 7));
    assert_eq!(issued_euros(&dev), "37");
}

#[test]
fn a_name_that_is_a_value_is_not_funded_again_as_an_ordinary_one() {
    let import = |dev: &Dev, names: &str, balance: u64| {
        let lines = names.split(' ').map(|name| format!("{name},EUR,{balance}\n"));
        write(dev, "names.csv", format!("name,currency,balance\n{}", String::from_iter(lines)));
        dev.command_line("import names.csv")
    };
    let dev = Dev::with_teller(&[]);
    let changes = [
        ("004711.00", "4711"),
        ("0000000000000000004712", "4712"),
        ("2027-01-31", "46418"),
        ("5-2", "05.lut"),
        ("2027-02", "lut-27"),
        ("2027-03", "III.27"),
        ("true", "PRAWDA"),
    ];
    for ((first, saved), balance) in changes.into_iter().zip(1..) {
        succeed(&mut import(&dev, first, balance));
        refuse(&mut import(&dev, saved, balance), "line 2: a spreadsheet may have changed");
    }
    assert_eq!(issued_euros(&dev), "28");
    // These leave out no such name with their balance, or are what no value is written as.
    for (names, balance) in [("1 c-1", 9), ("2 c-2", 9), ("004711.00 3", 1), ("alice", 1)] {
        succeed(&mut import(&dev, names, balance));
    }

    dev.ask("backup backup");
    let old = dev.into_folder();
    let mut dev = restored(&old, "--genesis operator/genesis.bin");
    dev.stop(Signal::TERM);
    dev.resume_with_teller();
    refuse(&mut import(&dev, "4711", 1), "earlier imports are no longer kept");
    write(&dev, "dollars.csv", "name,currency,balance\n4711,USD,1\n");
    dev.ask("import dollars.csv");
}

/// A ledger where each of `names` began with 5 from an ordinary till, as 249b0461 funded every name.
fn funded_from_an_ordinary_till(names: &[&str]) -> Dev {
    let dev = Dev::with_teller(&["--shards", "1", "--custodial"]);
    succeed(&mut import_dollars(&dev, "ann", 5));
    let statement = succeed(&mut dev.command_line("statement @ann"));
    let till = statement.split_once(" from ").unwrap().1.split(' ').next().unwrap();
    dev.ask(&format!("pay 0 {till} {}", 5 * names.len()));
    let (cluster, payer) = (dev.cluster(), till.parse().unwrap());
    let stager = cluster.trial.unwrap().key(AccountId::new(1).unwrap()).subkey("import");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            Client::connect(&cluster).unwrap().with_timeout(PATIENCE).with_patience(PATIENCE);
        for name in names {
            let opened = dev.ask(&format!("account open {name}"));
            let transfer = Transfer {
                payer,
                nonce: client.account(payer).await.unwrap().unwrap().nonce,
                payee: opened["id"].as_str().unwrap().parse().unwrap(),
                currency: Currency::FIRST,
                amount: Amount(5),
                reference: Reference(*b"opening balance\0"),
                is_binding: false,
                is_carried: false,
            };
            let orders =
                Signed::new(cluster.genesis.id(), Orders(vec![Order::Pay(transfer)]), &stager);
            let sight = client.sight_of(payer).await.unwrap();
            assert!(matches!(client.submit_in(sight, orders).await, Fate::Acknowledged(_)));
            assert_eq!(shown(&dev, name, &["balance"]), ["5"]);
        }
    });
    dev
}

fn import_dollars(dev: &Dev, names: &str, balance: u64) -> Command {
    let lines = String::from_iter(names.split(' ').map(|name| format!("{name},USD,{balance}\n")));
    write(dev, "names.csv", format!("name,currency,balance\n{lines}"));
    dev.command_line("import names.csv")
}

#[test]
fn a_name_that_an_ordinary_till_funded_is_not_funded_again_as_its_value() {
    let changes = [
        ("004711.00", "4711"),
        ("0000000000000000004712", "4712"),
        ("2027-01-31", "46418"),
        ("2027-02", "lut-27"),
        ("true", "PRAWDA"),
    ];
    let dev = funded_from_an_ordinary_till(&changes.map(|(first, _)| first));
    for (first, saved) in changes {
        refuse(&mut import_dollars(&dev, saved, 5), &format!("line 2: `{first}` is open already"));
    }
    // These stand for other values, have another balance, or leave the earlier name in the file.
    for (names, balance) in [("4713 46419 cust-27", 5), ("46418", 6), ("004711.00 4711", 5)] {
        succeed(import_dollars(&dev, names, balance).arg("--dry-run"));
    }
}

/// What is left of TU5. Only a guess finds a name by its hash.
#[test]
#[should_panic(expected = "a customer is funded again")]
fn a_rare_spelling_that_an_ordinary_till_funded_is_not_funded_again_as_its_value() {
    let dev = funded_from_an_ordinary_till(&["4711.000000"]);
    let again = import_dollars(&dev, "4711", 5).output().unwrap();
    assert!(!again.status.success(), "a customer is funded again");
}

#[test]
fn a_line_that_was_edited_to_its_accounts_present_balance_is_named_and_left_out_of_the_sums() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    // The first three share a till, and the last is alone.
    let bucket = |name: &str| AccountName::of(name.as_bytes()).bucket();
    let mut names = (0..).map(|it| format!("c{it}")).filter(|it| bucket(it) == bucket("ann"));
    let [bob, cat] = [(); 2].map(|()| names.next().unwrap());
    let import = |[a, b, d]: [u64; 3]| {
        write(&dev, "all.csv", format!("name;balance\nann;{a}\n{bob};{b}\n{cat};-7\ndan;{d}\n"));
        let said = dev.command_line("import all.csv --currency EUR --json").output().unwrap();
        let mut values = serde_json::Deserializer::from_slice(&said.stdout).into_iter::<Value>();
        let told = values.next().unwrap().unwrap();
        let sums = &told["currencies"][0];
        json!([said.status.code(), told["differing"], sums["balances"], sums["debts"]])
    };
    assert_eq!(import([1000, 0, 50]), json!([0, 0, "1050", "7"]));
    dev.ask(&format!("transfer pay @ann @{bob} 100 --currency EUR"));
    dev.ask("transfer pay @ann @dan 10 --currency EUR");
    assert_eq!(import([890, 100, 60]), json!([1, 3, "0", "7"]));
    assert_eq!(import([1000, 0, 50]), json!([0, 0, "1050", "7"]));
}

#[test]
fn every_edited_balance_is_found_however_many_there_are() {
    const LINES: usize = 1030;
    let dev = Dev::with_teller(&["--shards", "1"]);
    for (file, balance) in [("first.csv", 5), ("edited.csv", 6)] {
        let lines = String::from_iter((0..LINES).map(|it| format!("c{it},EUR,{balance}\n")));
        write(&dev, file, format!("name,currency,balance\n{lines}"));
    }
    dev.ask("import first.csv");
    let said = dev.command_line("import edited.csv --dry-run --json").output().unwrap();
    let mut values = serde_json::Deserializer::from_slice(&said.stdout).into_iter::<Value>();
    assert_eq!(values.next().unwrap().unwrap()["differing"], LINES);
    assert!(!said.status.success());
}

#[test]
fn a_file_is_taken_unless_its_last_cell_may_be_cut_or_its_balances_split() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    let import = |text: &str, flags: &str| {
        write(&dev, "new.csv", text);
        dev.command_line(format!("import new.csv --dry-run {flags}").trim_end())
    };
    let owned = format!("name,currency,balance,owner\nann,EUR,70,{}", new_key(&dev, "ann.key"));
    for text in [
        "name,currency,balance,since\nann,EUR,70,31-Jan-27",
        "name,currency,balance,address\nann,EUR,70,12 Main Street\n",
        "name,currency,balance\nann,EUR,\"70\"",
        "name,balance,currency\nann,70,EUR",
        &owned,
    ] {
        succeed(&mut import(text, ""));
    }
    for (text, cause) in [
        ("name,currency,balance\nbo,EUR,−5\nann,EUR,75", "cut short"),
        ("name,currency,balance,limit\nann,EUR,70,", "cut short"),
        ("name,currency,staff,balance\nann,EUR,4711,70\n", "could be one number"),
    ] {
        refuse(&mut import(text, ""), cause);
        refuse(&mut import(text, "--total 700"), "add up to 70, and --total is 700");
        succeed(&mut import(text, "--total 70"));
    }
    for text in ["balance,currency,name\n70,EUR,ann", "name,currency,balance,limit\nann,EUR,70,50"]
    {
        refuse(&mut import(text, "--total 70"), "cut short");
    }
}

#[test]
fn a_bad_file_is_refused_whole_and_each_bad_line_is_named() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    let (owner, secret) =
        (new_key(&dev, "own.key"), fs::read_to_string(dev.path().join("own.key")).unwrap());
    let lines = [
        ("a,EUR,12.50,", "is no amount"),
        ("b,EUR,1,250,", "columns"),
        ("c,CHF,1,", "no currency `CHF`"),
        ("d,,1,", "it has no currency"),
        ("good,EUR,2,", "line 2 has the same name"),
        ("Total,EUR,3,", "row of totals"),
        ("Zoë,EUR,1,", "is no name"),
        ("2.02701E+15,EUR,1,", "spreadsheet has rounded"),
        (&format!("e,EUR,1,{}", secret.trim()), "may be a secret"),
        (&format!("f,EUR,-1,{owner}"), "has an owner"),
    ];
    let text = String::from_iter(lines.iter().map(|(line, _)| format!("{line}\n")));
    write(&dev, "bad.csv", format!("name,currency,balance,owner\ngood,EUR,1,\n{text}g,EUR,70"));
    let said =
        String::from_utf8(dev.command_line("import bad.csv").output().unwrap().stderr).unwrap();
    for ((_, cause), number) in lines.iter().zip(3..) {
        let line = said.lines().find(|it| it.contains(&format!("line {number}:")));
        assert!(line.is_some_and(|it| it.contains(cause)), "line {number}: {said}");
    }
    assert!(said.contains("line 13:") && !said.contains(secret.trim()), "{said}");
    write(&dev, "split.csv", "name,currency,balance,limit\ngood,EUR,-300,1000\nh,EUR,12,050\n");
    refuse(&mut dev.command_line("import split.csv"), "line 3: `12` and `050` could be one");
    write(&dev, "sorted.csv", "good,EUR,-300\nname,currency,balance\nzoe,EUR,5\n");
    refuse(&mut dev.command_line("import sorted.csv"), "line 1: it is above the header");
    write(&dev, "rich.csv", format!("name,currency,balance\ngood,USD,{}\n", i64::MAX));
    refuse(&mut dev.command_line("import rich.csv"), "their issuer, account 0, can pay");
    write(&dev, "loose.csv", "name,currency,balance,credit limit\ngood,USD,1,5\n");
    refuse(&mut dev.command_line("import loose.csv"), "could be meant as `limit`");
    refuse(&mut dev.command_line("balance @good"), "no account has the name");
}

#[test]
fn imports_that_are_killed_or_race_fund_each_account_once_while_a_leader_dies() {
    const LINES: u64 = 20_000;
    let dev = Dev::with_teller(&[]);
    let lines = String::from_iter((1..=LINES).map(|number| format!("c{number},EUR,{number}\n")));
    write(&dev, "many.csv", format!("name,currency,balance\n{lines}"));
    let start =
        || Process(dev.command_line("import many.csv").stdout(Stdio::null()).spawn().unwrap());
    let sample = Vec::from_iter((1..=64).map(|number| format!("@c{number}")));

    let killed = start();
    eventually("an account is open", || {
        let is_open =
            |name: &String| dev.kedge(&["balance", name]).output().unwrap().status.success();
        sample.iter().any(is_open).then_some(())
    });
    drop(killed);
    let mut racing = [start(), start()];
    let leader = dev.status_with_leaders()["shards"][1]["leader"].as_str().unwrap().to_owned();
    dev.node(&leader).kill();
    racing.iter_mut().for_each(|it| _ = it.wait());
    assert_eq!(dev.ask("import many.csv")["differing"], 0);

    dev.ask("backup settled");
    let export = succeed(&mut dev.command_line("export --all"));
    let euros =
        export.lines().filter(|line| line.contains(",EUR,") && !line.starts_with("131071,"));
    let balances = euros.map(|line| line.split(',').nth(1).unwrap().parse::<u64>().unwrap());
    let mut balances = Vec::from_iter(balances.filter(|&balance| balance > 0));
    balances.sort_unstable();
    assert!(balances.into_iter().eq(1..=LINES));
}

#[test]
fn an_import_finds_its_issuers_money_in_the_tills_of_lines_that_it_no_longer_has() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    write(&dev, "one.csv", "name,currency,balance\nann,USD,5\n");
    dev.ask("import one.csv");
    let statement = succeed(&mut dev.command_line("statement @ann"));
    let till = statement.split_once(" from ").unwrap().1.split(' ').next().unwrap();
    let rest = dev.ask("balance 0")["accounts"][0]["balance"].as_str().unwrap().to_owned();
    dev.ask(&format!("pay 0 {till} {rest} --wait final"));

    write(&dev, "more.csv", format!("name,currency,balance\nbob,USD,{rest}\ncy,USD,1\n"));
    refuse(&mut dev.command_line("import more.csv"), "nothing was sent");
    write(&dev, "all.csv", format!("name,currency,balance\nbob,USD,{rest}\n"));
    dev.ask("import all.csv");
    assert_eq!(shown(&dev, "bob", &["balance"]), [rest]);
}

#[test]
fn two_files_that_are_imported_at_once_both_finish() {
    let dev = Dev::with_teller(&[]);
    let runs = ["a", "b"].map(|file| {
        let lines = String::from_iter((0..8000).map(|it| format!("{file}c{it},EUR,900\n")));
        write(&dev, file, format!("name,currency,balance\n{lines}"));
        Process(dev.command_line(&format!("import {file}")).spawn().unwrap())
    });
    assert!(runs.into_iter().all(|mut it| it.wait().success()));
    assert_eq!(issued_euros(&dev), "14400000");
}

#[test]
fn the_command_line_does_all_that_a_teller_does() {
    let dev = Dev::with_teller(&[]);
    let code = |line: &str| dev.command_line(line).output().unwrap().status.code().unwrap();
    for name in ["float:EUR", "ann", "shop"] {
        dev.ask(&format!("account open {name} --currency EUR"));
    }
    refuse(&mut dev.command_line("account open ann"), "another currency");
    assert_eq!(code("pay 131071 @float:EUR 5000"), 4);
    dev.ask("pay 131071 @float:EUR 5000 --currency EUR");
    for replayed in [false, true] {
        let deposit =
            dev.ask("transfer pay @float:EUR @ann 1000 --currency EUR --idempotency-key d1");
        assert_eq!(deposit["replayed"], replayed);
    }

    let id = |answer: Value| answer["id"].as_str().unwrap().to_owned();
    let hold = id(dev.ask("hold place @ann @shop 300 --currency EUR --expires-in 1h"));
    let capture = id(dev.ask(&format!("hold capture {hold} 250")));
    assert_eq!(code(&format!("hold release {hold}")), 3);
    dev.ask(&format!("transfer refund {capture} 50"));
    refuse(&mut dev.command_line(&format!("transfer refund {capture} 201")), "only 200");
    dev.ask("transfer sweep @shop @float:EUR --currency EUR");
    assert_eq!(dev.ask("account limit @ann 100")["available"], "900");
    let shown = dev.ask("balance @ann");
    assert_eq!([&shown["accounts"][0]["funds"], &shown["accounts"][0]["owes"]], ["900", "100"]);
    assert!(succeed(&mut dev.command_line("statement @ann")).contains(": 10.00 EUR from "));
    assert!(succeed(&mut dev.command_line("balance @ann")).contains("9.00 EUR, and owes 1.00 EUR"));
    let statement = succeed(&mut dev.command_line("statement @ann"));
    assert!(
        statement.contains(" +10.00 EUR ") && statement.ends_with(" 9.00 EUR\n"),
        "{statement}"
    );
    assert!(succeed(&mut dev.command_line("balance 1 @ann")).contains(" 10,000.00 USD "));
    assert!(succeed(&mut dev.command_line("balance 1")).contains(" 1,000,000 "));
    assert_eq!(dev.ask("account show 1")["currency"], "USD");
    dev.ask("account freeze @ann");
    assert_eq!(code("transfer pay @ann @shop 1 --currency EUR"), 3);
    dev.ask("account unfreeze @ann");

    write(&dev, "due.csv", "payer,payee,amount,reference,currency\n131071,@shop,7,a,EUR\n");
    refuse(&mut dev.command_line("pay --file due.csv --currency CHF"), "no currency `CHF`");
    dev.ask("account close @shop");
    refuse(&mut dev.command_line("pay --file due.csv --currency EUR"), "is closed");
    dev.ask("account reopen @shop");
    for _ in 0..2 {
        dev.ask("pay --file due.csv --currency EUR");
    }
    let shop = &dev.ask("balance @shop")["accounts"][0];
    assert_eq!([&shop["balance"], &shop["currency"]], ["7", "EUR"]);
    assert_eq!(dev.ask("statement @shop --newest-first --limit 1")["lines"][0]["change"], "7");
    write(&dev, "mixed.csv", "payer,payee,amount,reference\n1,@shop,7,a\n");
    refuse(&mut dev.command_line("pay --file mixed.csv"), "holds another currency");

    let [first, second, third] = ["1.key", "2.key", "3.key"].map(|file| new_key(&dev, file));
    new_key(&dev, "recovery.key");
    dev.ask(&format!("account rekey @shop --owner {first}"));
    dev.ask(&format!("account rekey @shop --owner {second} --key 1.key"));
    let recover = format!("account rekey @shop --owner {third}");
    refuse(&mut dev.command_line(&recover), "may not do that");
    dev.ask("account freeze @shop");
    dev.ask("teller init safe --recover --key recovery.key");
    assert_eq!(dev.ask(&format!("{recover} --config safe"))["owner"], third);
}

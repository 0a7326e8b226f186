//! Who can instruct a node, and that no other node can with what it has been shown.

use kedge_api::{
    Addressee,
    proto::{self, node_client::NodeClient, question::Kind},
};
use kedge_client::{ClusterFile, TokenKey};
use kedge_service::Request;

use super::{nodes::Impostor, *};
use crate::common::{self, eventually, refuse};

const VICTIM: &str = "shard-0-0";

/// Gives the node's refusal, if it refuses.
fn ask(dev: &Dev, node: &str, token: &Token, question: proto::Question) -> Option<Error> {
    let call = async { NodeClient::new(channel(dev, node)).ask(showing(token, question)).await };
    Runtime::new().unwrap().block_on(call).err().and_then(|status| Error::in_status(&status))
}

fn challenge_of(dev: &Dev, node: &str) -> u64 {
    let drain = proto::Question::try_from(&Request::Drain(false)).unwrap();
    eventually("it asks for a signature", || {
        match ask(dev, node, &dev.cluster().token, drain.clone())? {
            Error::Token(TokenError::Unsigned { challenge }) => Some(challenge),
            _ => None,
        }
    })
}

/// `request`, as the holder of the key of token `id` would send it to `node`.
pub(crate) fn sign(dev: &Dev, id: u64, node: &str, request: &Request) -> proto::Question {
    let cluster = dev.cluster();
    let key = TokenKey::issue(cluster.genesis.id(), &cluster.operator.unwrap(), id, [7; 32]);
    let addressee = Addressee { node: node.parse().unwrap(), challenge: challenge_of(dev, node) };
    key.sign(cluster.genesis.id(), addressee, request.try_into().unwrap())
}

fn is_unsigned(refusal: Option<Error>) -> bool {
    matches!(refusal, Some(Error::Token(TokenError::Unsigned { .. })))
}

/// The thief even passes the victim's challenge off as its own.
#[test]
fn no_node_can_instruct_another_with_anything_that_it_is_shown() {
    let dev = Dev::start(&["--shards", "1", "--verifiers", "1"]);
    let thief = Impostor::default();
    thief.demand(challenge_of(&dev, VICTIM));
    let _running = ["verifier-5", "shard-0-4"].map(|node| thief.take_over(&dev, node));
    for line in ["status", "proof-cost 5", "revoke 99"] {
        dev.kedge(&Vec::from_iter(line.split(' ').chain(["--timeout", "1"]))).output().unwrap();
    }
    // The victim has carried out an instruction since, and so has a new challenge.
    thief.demand(challenge_of(&dev, VICTIM));
    let drain = async {
        Client::connect(&dev.cluster())
            .unwrap()
            .node("shard-0-4".parse().unwrap())
            .drain(true)
            .await
    };
    Runtime::new().unwrap().block_on(drain).unwrap_err();

    let mut shown = thief.shown.lock().unwrap().clone();
    shown.dedup();
    assert!(
        shown.iter().any(|(_, it)| it.kind == Some(Kind::Drain(true)) && !it.signature.is_empty())
    );
    // It is given the operator's token too, which it has not been shown.
    let token = dev.cluster().token;
    for (_, question) in shown {
        let forged = proto::Question { kind: Some(Kind::Drain(true)), ..question.clone() };
        assert!(is_unsigned(ask(&dev, VICTIM, &token, forged)), "{question:?} drained {VICTIM}");
    }
    assert!(!status(&dev, VICTIM).unwrap().drained);
}

#[test]
fn a_signature_is_good_for_one_instruction_and_token_at_one_run_of_one_node() {
    let dev = Dev::start(&["--shards", "1"]);
    let (token, drain) = (issue(&dev, "operate", 7), sign(&dev, 7, VICTIM, &Request::Drain(true)));
    let other = proto::Question { kind: Some(Kind::Drain(false)), ..drain.clone() };
    assert!(is_unsigned(ask(&dev, VICTIM, &token, other)));
    assert!(is_unsigned(ask(&dev, VICTIM, &dev.cluster().token, drain.clone())));
    assert_eq!(ask(&dev, VICTIM, &token, drain.clone()), None);
    assert!(status(&dev, VICTIM).unwrap().drained);

    let drain = sign(&dev, 7, VICTIM, &Request::Drain(true));
    dev.node(VICTIM).kill();
    let _again = dev.node(VICTIM).restart();
    challenge_of(&dev, VICTIM);
    assert!(is_unsigned(ask(&dev, VICTIM, &token, drain)));
}

#[test]
fn an_instruction_that_was_recorded_cannot_be_sent_again() {
    let dev = Dev::start(&["--shards", "1"]);
    let (token, drain) = (issue(&dev, "operate", 7), sign(&dev, 7, VICTIM, &Request::Drain(true)));
    assert_eq!(ask(&dev, VICTIM, &token, drain.clone()), None);
    succeed(&mut dev.command_line(&format!("drain {VICTIM} --undo")));
    assert!(is_unsigned(ask(&dev, VICTIM, &token, drain)), "it has drained {VICTIM} again");
}

#[test]
fn a_token_and_its_key_instruct_nodes_without_the_operators_key_until_it_is_revoked() {
    let dev = Dev::start(&["--shards", "1"]);
    let lines = succeed(&mut dev.command_line("token operate --id 7 --with-key"));
    let lines: toml::Table = lines.parse().unwrap();
    let mut file = ClusterFile::load(&dev.cluster_file()).unwrap();
    (file.token, file.operator_key) = (lines["token"].as_str().unwrap().parse().unwrap(), None);
    let path = dev.path().join("on-call.toml");
    let instruct = |file: &ClusterFile| {
        file.save(&path).unwrap();
        let mut command = common::kedge(["proof-cost", "5", "--cluster"]);
        command.arg(&path);
        command
    };
    refuse(&mut instruct(&file), "kedge token operate --with-key");
    file.token_key = Some(lines["token_key"].as_str().unwrap().parse().unwrap());
    succeed(&mut instruct(&file));
    succeed(&mut dev.command_line("revoke 7"));
    refuse(&mut instruct(&file), "revoked");
}

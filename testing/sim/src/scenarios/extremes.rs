//! Messages from other nodes in which every number is the largest that it can be.

use kedge_committee::{LogIndex, Position, Term};
use kedge_host::Event;
use kedge_ledger::{Edition, Hash, Height, MainHeight, Seat, Sequence, Signature};
use kedge_proof::Span;
use kedge_wire::{
    CatchUp, Gossip, Message, Moving, ProofTask, Pull, Pulse, Receipts, ToMain, ToShard,
};

use super::{Check, Committee, Mode, Run, committee, in_both_modes};
use crate::agenda::seconds;

fn extremes() -> Vec<Message> {
    const MAX: u64 = u64::MAX;
    let (height, sequence, signature) = (Height(MAX), Sequence(MAX), Signature([0; 64]));
    let position = Position { term: Term(MAX), index: LogIndex(MAX) };
    let pull = Pull {
        from: sequence,
        window: u32::MAX,
        is_quiet: false,
        lacks_disk: true,
        credited: sequence,
        settled: None,
    };
    let task =
        ProofTask { height, span: Span { start: u32::MAX, end: u32::MAX }, gatherer: Seat::ALL[4] };
    let to_shard = [
        ToShard::Endorsement { height, header: Hash::EMPTY, signature },
        ToShard::WantEndorsement(height),
        ToShard::Prove(task),
        ToShard::Segment { height, span: task.span, bytes: vec![0].into() },
        ToShard::Pulse(Pulse {
            proving: vec![task],
            proved: vec![task],
            submitted: vec![height],
            ..Pulse::default()
        }),
        ToShard::Pull(pull),
        ToShard::Receipts(Receipts {
            bundles: Vec::new(),
            next: Some(sequence),
            settled: sequence,
            leader: None,
        }),
        ToShard::Moving(Moving::Epochs(MAX)),
    ];
    let parts = vec![(vec![0].into(), true); 2];
    let catch_up = [
        CatchUp::WantCheckpoint(position.index),
        CatchUp::WantChunk { position, index: MAX },
        CatchUp::WantArchive { first: MAX, skipped: u32::MAX, last: MAX },
        CatchUp::WantArchive { first: 1, skipped: u32::MAX, last: MAX },
        CatchUp::Archive { first: MAX, skipped: u32::MAX, parts },
        CatchUp::Pruned(MAX),
        CatchUp::Lacks { first: 0, last: MAX },
        CatchUp::Synced(MAX),
        CatchUp::Secured(MAX),
    ];
    let to_main = [ToMain::WantAnchors(height), ToMain::Signature(MainHeight(MAX), signature)];
    let gossip = [Gossip::Edition(Edition(MAX)), Gossip::Greeting(Edition(MAX))];
    (to_shard.map(Message::Shard).into_iter())
        .chain(catch_up.map(Message::CatchUp))
        .chain(to_main.map(Message::Main))
        .chain(gossip.map(Message::Gossip))
        .collect()
}

/// One follower of a shard, and one of the main shard, send each message to every other node.
fn no_number_from_another_node_stops_a_member(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(2))?;
    let (_, [member, ..]) = run.leader_and_followers(committee(0))?;
    let (_, [main_member, ..]) = run.leader_and_followers(Committee::Main)?;
    for message in extremes() {
        for from in [member, main_member] {
            for to in run.world.nodes().into_iter().filter(|&to| to != from) {
                run.world.tell(to, Event::Message { from, message: message.clone() });
            }
        }
        run.run_loaded(seconds(1))?;
    }
    run.finish()
}

in_both_modes!(no_number_from_another_node_stops_a_member,);

//! Losing or holding back every message of one kind, and repeating messages seconds later.

use std::collections::BTreeSet;

use kedge_committee::MessageKind;
use kedge_ledger::NodeId;
use kedge_wire::Message;

use crate::{agenda::Time, dice::Dice};

/// A message's variant, and the variant within that, as they are encoded.
type Kind = (u8, u8);

pub(crate) struct Meddling {
    /// Those that have been sent so far. A ban is of one of them.
    kinds: BTreeSet<Kind>,
    bans: Vec<Ban>,
    /// What a scenario has every committee lose.
    pub(crate) lost: Option<MessageKind>,
    /// How many probes each node has sent.
    #[cfg(test)]
    pub(crate) probes: std::collections::BTreeMap<NodeId, u64>,
    /// How many messages in a hundred are repeated, and until when.
    echo: (u64, Time),
    dice: Dice,
}

struct Ban {
    kind: Kind,
    /// With none, it holds for all.
    sender: Option<NodeId>,
    until: Time,
    /// Whether the messages arrive when it ends. Otherwise they are lost.
    holds_back: bool,
}

impl Meddling {
    pub(super) fn new(dice: Dice) -> Self {
        Self {
            kinds: BTreeSet::new(),
            bans: Vec::new(),
            lost: None,
            #[cfg(test)]
            probes: Default::default(),
            echo: (0, Time::ZERO),
            dice,
        }
    }

    pub(crate) fn ban(&mut self, sender: Option<NodeId>, until: Time) {
        let kind = self.dice.pick(&Vec::from_iter(self.kinds.iter().copied()));
        self.bans.push(Ban { kind, sender, until, holds_back: self.dice.percent(40) });
    }

    /// Loses every message of the same kind as `example`, which is not a committee's or a verifier's.
    #[cfg(test)]
    pub(crate) fn lose_all_like(&mut self, example: &Message) {
        let bytes = kedge_ledger::Format::encode(example);
        let kind = (bytes[1], bytes[2]);
        self.bans.push(Ban { kind, sender: None, until: Time::MAX, holds_back: false });
    }

    /// Holds back what `sender` sends of that kind, until `until`.
    #[cfg(test)]
    pub(crate) fn hold_back_like(&mut self, example: &Message, sender: NodeId, until: Time) {
        let bytes = kedge_ledger::Format::encode(example);
        let kind = (bytes[1], bytes[2]);
        self.bans.push(Ban { kind, sender: Some(sender), until, holds_back: true });
    }

    pub(crate) fn lift_bans(&mut self) {
        self.bans.clear();
    }

    pub(crate) fn echo(&mut self, percent: u64, until: Time) {
        self.echo = (percent, until);
    }

    /// Whether the network carries a message, and when a late copy of it arrives.
    pub(super) fn judge(
        &mut self,
        now: Time,
        from: NodeId,
        (message, bytes): (&Message, &[u8]),
    ) -> (bool, Option<Time>) {
        let kind = match message {
            Message::Committee(it) if self.lost == Some(it.kind()) => return (false, None),
            Message::Committee(it) => (bytes[1], it.kind() as u8),
            Message::Verifier(_) => (bytes[1], 0),
            _ => (bytes[1], bytes[2]),
        };
        self.kinds.insert(kind);
        #[cfg(test)]
        if let Message::Probe(kedge_wire::Probe::Request { .. }) = message {
            *self.probes.entry(from).or_default() += 1;
        }
        let applies = |ban: &&Ban| {
            ban.kind == kind && now < ban.until && ban.sender.is_none_or(|it| it == from)
        };
        if let Some(ban) = self.bans.iter().find(applies) {
            return (false, ban.holds_back.then(|| ban.until + self.dice.millis(0..20)));
        }
        let is_echoed = now < self.echo.1 && self.dice.percent(self.echo.0);
        (true, is_echoed.then(|| now + self.dice.millis(1000..12_000)))
    }
}

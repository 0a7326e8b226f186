//! Telling an answer from the lack of one.
//!
//! A timeout, a refusal or a missing reply never means "there is none", "it is gone" or "it is safe".

use std::fmt;

use kedge_ledger::NodeId;

/// What some nodes have said, unless too few of them have.
///
/// It has no default and no way into an `Option`, so whoever wants the answer must say what silence means.
#[must_use]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Heard<T> {
    /// Enough have answered for this to hold, whatever the others would say.
    Answer(T),
    /// Nothing is known.
    Silence(Silent),
}

/// The nodes that have not answered. It shows as a list of their names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Silent(Vec<NodeId>);

impl<T> Heard<Vec<T>> {
    /// The `answers` that have come, if at least so many are there as are `needed`.
    pub fn from_at_least(
        needed: usize,
        answers: impl IntoIterator<Item = (NodeId, Option<T>)>,
    ) -> Self {
        let (mut said, mut silent) = (Vec::new(), Vec::new());
        for (node, answer) in answers {
            match answer {
                Some(answer) => said.push(answer),
                None => silent.push(node),
            }
        }
        if said.len() >= needed { Self::Answer(said) } else { Self::Silence(Silent(silent)) }
    }
}

impl fmt::Display for Silent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.0.iter().map(NodeId::to_string)).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::Seat;

    use super::*;

    #[test]
    fn too_few_answers_are_silence_and_name_those_that_are_missing() {
        let answers = Seat::ALL.map(|it| (NodeId::Main(it), (it.index() < 3).then_some(0)));
        assert_eq!(Heard::from_at_least(3, answers), Heard::Answer(vec![0; 3]));
        let Heard::Silence(silent) = Heard::from_at_least(4, answers) else { panic!("three said") };
        assert_eq!(silent.to_string(), "main-3, main-4");
    }
}

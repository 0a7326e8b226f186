//! Shares a machine's processors between the provers of several nodes and all their other threads.
//!
//! Left to itself on a nearly full machine, Linux wakes threads on top of provers and leaves two
//! provers on one processor, and a second of CPU takes nearly two. So a prover claims a processor
//! for each proof, and the other threads of every node keep off whichever are claimed.
//!
//! A claim is a name bound in the machine's abstract socket namespace. Only one process can have it,
//! anybody can see it, and it ends with its holder. Nothing but speed depends on it.

use std::{
    io,
    os::unix::net::{SocketAddr, UnixDatagram},
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};

use crate::process;

/// The names of claims begin with this.
const MACHINE: &str = "kedge/prover";
/// How often a process looks at which processors are claimed.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The processors that the process was given, before it kept off any.
static GIVEN: LazyLock<Vec<usize>> = LazyLock::new(process::allowed);

/// A prover's side. It belongs to the prover's thread.
#[derive(Clone)]
pub(crate) struct Claimant {
    /// What it may claim, and where it runs while all of those are taken.
    claimable: Vec<usize>,
    common: Vec<usize>,
    claim: Option<Arc<UnixDatagram>>,
}

impl Claimant {
    /// One that claims among the last `count` of the node's processors, and never the first.
    pub(crate) fn new(count: usize) -> Self {
        Self::among(&GIVEN, count)
    }

    fn among(processors: &[usize], count: usize) -> Self {
        let count = count.min(processors.len().saturating_sub(1));
        let (common, claimable) = processors.split_at(processors.len() - count);
        Self { claimable: claimable.into(), common: common.into(), claim: None }
    }

    /// Moves this thread to a processor of its own, if it has none and one is free.
    pub(crate) fn keep(&mut self) {
        if self.claim.is_none() {
            match self.claim(MACHINE) {
                Some(processor) => process::confine(&[processor]),
                None => process::confine(&self.common),
            }
        }
    }

    /// Leaves the processor to the next prover.
    pub(crate) fn release(&mut self) {
        if self.claim.take().is_some() {
            process::confine(&self.common);
        }
    }

    fn claim(&mut self, scope: &str) -> Option<usize> {
        let bind = |&it| Some((it, UnixDatagram::bind_addr(&name(scope, it).ok()?).ok()?));
        let (processor, claim) = self.claimable.iter().rev().find_map(bind)?;
        self.claim = Some(Arc::new(claim));
        Some(processor)
    }
}

/// From now on, keeps this process off the processors that provers on this machine have claimed.
pub fn keep_off_provers() -> io::Result<()> {
    let mut lookout = Lookout::new(GIVEN.clone())?;
    let watch = move || {
        let mut left = lookout.processors.clone();
        loop {
            let free = lookout.look(MACHINE);
            if free != left {
                process::confine_others(&free);
                left = free;
            }
            thread::sleep(LOOK_EVERY);
        }
    };
    thread::Builder::new().name("lookout".into()).spawn(watch).map(drop)
}

struct Lookout {
    processors: Vec<usize>,
    probe: UnixDatagram,
    /// Those that were claimed at the last look.
    claimed: Vec<usize>,
}

impl Lookout {
    fn new(processors: Vec<usize>) -> io::Result<Self> {
        Ok(Self { processors, probe: UnixDatagram::unbound()?, claimed: Vec::new() })
    }

    /// The processors that are left. One that was claimed at the last look may be between two proofs.
    fn look(&mut self, scope: &str) -> Vec<usize> {
        let is_claimed =
            |&it: &usize| name(scope, it).and_then(|name| self.probe.connect_addr(&name)).is_ok();
        let claimed = self.processors.iter().copied().filter(is_claimed).collect();
        let before = std::mem::replace(&mut self.claimed, claimed);
        let mut free = self.processors.clone();
        free.retain(|it| !before.contains(it) && !self.claimed.contains(it));
        if free.is_empty() { self.processors.clone() } else { free }
    }
}

fn name(scope: &str, processor: usize) -> io::Result<SocketAddr> {
    process::abstract_address(&format!("{scope}/{processor}"))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Names that no node uses, nor any other run of these tests.
    fn scope(test: &str) -> String {
        format!("kedge/{test}/{}", std::process::id())
    }

    #[test]
    fn no_two_provers_have_one_processor_and_some_are_always_left() {
        let scope = scope("claims");
        let mut provers = [(); 3].map(|()| Claimant::among(&[2, 3, 6, 7], 2));
        assert_eq!(provers.each_mut().map(|it| it.claim(&scope)), [Some(7), Some(6), None]);
        provers[0].claim = None;
        assert_eq!(provers[2].claim(&scope), Some(7));

        assert_eq!(Claimant::among(&[0, 1], 9).claimable, [1]);
        assert_eq!(Claimant::among(&[0], 1).claim(&scope), None);
        assert_eq!(Claimant::among(&[], 1).claim(&scope), None);
    }

    #[test]
    fn others_keep_off_a_processor_only_while_it_is_in_use_and_they_have_another() {
        let scope = scope("lookout");
        let mut prover = Claimant::among(&[0, 1, 2], 2);
        let mut lookout = Lookout::new(vec![0, 1, 2]).unwrap();
        assert_eq!(lookout.look(&scope), [0, 1, 2]);
        prover.claim(&scope);
        assert_eq!(lookout.look(&scope), [0, 1]);
        assert_eq!(Lookout::new(vec![2]).unwrap().look(&scope), [2]);
        drop(prover);
        assert_eq!([lookout.look(&scope), lookout.look(&scope)], [vec![0, 1], vec![0, 1, 2]]);
    }
}

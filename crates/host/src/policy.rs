//! What a member goes by: the ledger's [`Policy`], or its own setting where that is safer.
//!
//! No setting can take a member below the policy. One that goes beyond it holds on this machine alone,
//! so it raises an alarm. A ledger that has yet to be upgraded has no policy, and there a member goes
//! by the most that any colleague tells of.

use kedge_ledger::{Policy, Roster};
use kedge_service::{Counter, Status};
use kedge_wire::Readings;

use crate::Settings;

const ADVICE: &str = "see docs/operating/policy.md#alarms";

pub(crate) struct Terms {
    policy: Option<Policy>,
    has_store: bool,
    own_key_window_hours: u32,
    own_first_dealt: u64,
}

impl Terms {
    pub(crate) fn new(settings: &Settings, has_store: bool) -> Self {
        Self {
            policy: None,
            has_store,
            own_key_window_hours: settings.block.key_window_hours,
            own_first_dealt: settings.accounts.first_dealt,
        }
    }

    pub(crate) fn set_roster(&mut self, roster: &Roster) {
        self.policy = roster.policy();
    }

    /// Whether blocks need a copy outside their committee. With no policy, that is not known until
    /// some of the `colleagues` has been heard.
    pub(crate) fn needs_copies(&self, colleagues: impl Iterator<Item = Readings>) -> Option<bool> {
        match self.policy {
            _ if self.has_store => Some(true),
            Some(policy) => Some(policy.store.is_some()),
            None => colleagues.map(|it| it.has_store).max(),
        }
    }

    /// The window that lookups search. With no policy, that is not known until two of the `colleagues`
    /// have been heard, since any two members may have too short a setting.
    pub(crate) fn key_window(&self, colleagues: impl Iterator<Item = Readings>) -> Option<u32> {
        let own = self.key_window_hours();
        if self.policy.is_some() {
            return Some(own);
        }
        let (heard, longest) = colleagues.fold((0_usize, own), |(heard, longest), it| {
            (heard.saturating_add(1), longest.max(it.key_window_hours))
        });
        (heard >= kedge_ledger::MAJORITY - 1).then_some(longest)
    }

    /// The longer of the policy's window and this member's own.
    pub(crate) fn key_window_hours(&self) -> u32 {
        self.own_key_window_hours.max(self.policy.map_or(0, |it| it.key_window_hours))
    }

    pub(crate) fn report(&self, is_shard: bool, status: &mut Status) {
        let first_dealt = self.own_first_dealt.max(self.policy.map_or(0, |it| it.first_dealt));
        status.counters.add(Counter::HasObjectStore, self.has_store.into());
        status.counters.add(Counter::KeyWindowHours, self.key_window_hours().into());
        status.counters.add(Counter::FirstDealt, first_dealt);
        let Some(policy) = self.policy else { return };
        if self.has_store && policy.store.is_none() {
            status.alarms.push(format!(
                "objects.url is set, and the ledger's policy has no object store; {ADVICE}"
            ));
        }
        let window = (self.own_key_window_hours.into(), policy.key_window_hours.into());
        for (name, (own, signed)) in [
            ("block.key_window_hours", window),
            ("accounts.first_dealt", (self.own_first_dealt, policy.first_dealt)),
        ] {
            if is_shard && own > signed {
                status.alarms.push(format!(
                    "{name} is {own}, and the ledger's policy has only {signed}; {ADVICE}"
                ));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn heard(colleagues: &[(bool, u32)]) -> impl Iterator<Item = Readings> {
        colleagues.iter().map(|&(has_store, key_window_hours)| Readings {
            time: Default::default(),
            key_window_hours,
            retention_blocks: 0,
            lacks_history: false,
            has_store,
        })
    }

    fn bare(policy: Option<Policy>) -> Terms {
        Terms { policy, has_store: false, own_key_window_hours: 1, own_first_dealt: 0 }
    }

    #[test]
    fn with_no_policy_one_colleagues_store_or_longer_window_counts() {
        let terms = bare(None);
        assert_eq!(terms.needs_copies(heard(&[])), None);
        assert_eq!(terms.needs_copies(heard(&[(false, 1); 2])), Some(false));
        assert_eq!(terms.needs_copies(heard(&[(false, 1), (true, 1), (false, 1)])), Some(true));
        assert_eq!(terms.key_window(heard(&[(false, 1)])), None);
        assert_eq!(terms.key_window(heard(&[(false, 1), (false, 168)])), Some(168));
    }

    #[test]
    fn under_a_policy_no_colleague_has_a_say() {
        let store = Some(kedge_ledger::StoreId([1; 16]));
        let terms = bare(Some(Policy { store, key_window_hours: 24, first_dealt: 0 }));
        for colleagues in [&[][..], &[(false, 0); 4], &[(false, 720); 4]] {
            assert_eq!(terms.needs_copies(heard(colleagues)), Some(true));
            assert_eq!(terms.key_window(heard(colleagues)), Some(24));
        }
        assert_eq!(bare(Some(Policy::default())).needs_copies(heard(&[(true, 1); 4])), Some(false));
    }
}

//! What the operator's appointments would change, and what they are answered.

use kedge_ledger::{Account, Appointment, Rights};
use kedge_service::{Opened, Refusal};

use crate::Chain;

/// Whether any of them would have an effect.
pub(super) fn is_news(chain: &Chain, appointments: &[Appointment]) -> Result<bool, Refusal> {
    // Members can skip a request whose name is taken, but not an appointment.
    if appointments.iter().any(|it| it.named().is_some()) {
        return Err(Refusal::Unsupported);
    }
    let mut is_news = false;
    for appointment in appointments {
        is_news |= result(appointment, chain.account(appointment.account())?).is_none();
    }
    Ok(is_news)
}

/// Gives nothing unless every one has had all the effect that it can have here.
pub(super) fn results(chain: &Chain, appointments: &[Appointment]) -> Option<Vec<Opened>> {
    appointments.iter().map(|it| result(it, chain.account(it.account()).ok()?)).collect()
}

/// `Open` says that the account is as the appointment asks, and `Taken` that it cannot become so.
fn result(appointment: &Appointment, account: Option<Account>) -> Option<Opened> {
    let is_as_asked = match (*appointment, account) {
        (Appointment::Open { .. }, None) => return None,
        (
            Appointment::Open { opening, currency, name, rights },
            Some(Account { owner, terms, .. }),
        ) => {
            (owner, terms.currency, terms.name, terms.role.rights())
                == (opening.owner, currency, name.into(), rights)
                && !terms.role.is_hold()
        }
        (Appointment::Dismiss(_), Some(it)) if it.terms.role.rights() != Rights::default() => {
            return None;
        }
        (Appointment::Dismiss(_), account) => account.is_some(),
    };
    Some(if is_as_asked { Opened::Open } else { Opened::Taken })
}

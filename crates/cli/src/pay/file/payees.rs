//! Finds a line that was paid by a payer which the file no longer names. Only its payee's statement shows that.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
    rc::Rc,
};

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Error};
use kedge_ledger::{AccountId, Delivery, Nonce, Receipt, Record, Reference, Timestamp, Transfer};
use kedge_service::{Refusal, Selection};

use tokio::sync::OnceCell;

use super::{
    Options, STATEMENTS_AT_ONCE,
    origins::{Origin, Origins},
    payer::Payers,
    strays::describe,
};
use crate::{output, pay::read::Payout, target::Connection};

/// If no line is paid, all the paid lines' payers would have had to change. So many payees then stand for
/// the rest: half are the first, since lines are paid in order, and half are spread over the file.
const SAMPLED_PAYEES: usize = 1024;
/// The payees share so many of their newest statement lines, but each has at least the second number, and
/// at most the third.
const LINES: (usize, usize, usize) = (32_768, 16, 1024);
/// A page can be short, as where its account has moved.
const MAX_PAGES: usize = 4;

/// Fails if one of the `unpaid` lines may have been paid from another account of the same key.
pub(super) async fn ensure_no_other_payer(
    connection: &Connection,
    options: &Options<'_>,
    payers: &Payers<'_>,
    (unpaid, has_begun): (&[&Payout], bool),
) -> Result<()> {
    if unpaid.is_empty() {
        return Ok(());
    }
    let (mut payees, mut lines) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    for it in unpaid {
        let of_payee = lines.entry(it.request.payee).or_default();
        payees.extend(of_payee.is_empty().then_some(it.request.payee));
        of_payee.push(it.request);
    }
    if !has_begun && payees.len() > SAMPLED_PAYEES {
        let rest = payees.split_off(SAMPLED_PAYEES / 2);
        payees.extend(rest.iter().step_by(rest.len().div_ceil(SAMPLED_PAYEES / 2)));
    }
    let limit = (LINES.0 / payees.len().max(1)).clamp(LINES.1, LINES.2);
    let may_be_line = |paid: &Transfer| {
        let mut lines = lines[&paid.payee].iter();
        !payers.contains_key(&paid.payer)
            && paid.reference != Reference::default()
            && lines.any(|it| it.amount == paid.amount || it.reference == paid.reference)
    };
    let (client, bar) =
        (&connection.client, output::progress("payees checked", payees.len() as u64));
    let read = async |payee| {
        let mut credits = newest_credits(client, payee, limit).await?;
        credits.retain(may_be_line);
        bar.inc(1);
        anyhow::Ok(credits)
    };
    let found: Vec<_> =
        stream::iter(payees).map(read).buffer_unordered(STATEMENTS_AT_ONCE).try_concat().await?;

    // The newest payment of a payer comes first, so that one confirmation covers them all.
    let found = BTreeMap::from_iter(found.into_iter().map(|it| (it.id(), it)));
    let pieces = Pieces::default();
    let judge = async |paid: Transfer| {
        let is_exact = lines[&paid.payee].iter().any(|it| it.reference == paid.reference);
        anyhow::Ok(
            may_be_of_file(connection, options, &pieces, (paid, is_exact))
                .await?
                .map(|it| (paid, it)),
        )
    };
    let judged = stream::iter(found.into_values().rev()).map(judge).buffered(STATEMENTS_AT_ONCE);
    let Some((paid, origin)) =
        std::pin::pin!(judged.try_filter_map(async |it| Ok(it))).try_next().await?
    else {
        return Ok(());
    };
    let (payer, next) = (paid.payer, paid.nonce.next());
    let advice = match options.args.run {
        Some(_) => format!("If that was no line of this file, add --after-checking={payer}/{next}"),
        None => "If this is a new file, give it a name with --run NAME".into(),
    };
    bail!(
        "nothing was sent: {}, and account {payer} is no payer of this file. If a paid line's payer \
         has been changed, put it back. {advice}",
        describe(&paid, options.args.run.as_ref().filter(|_| origin == Likely::ThisRun))
    )
}

/// The payments to `payee` among about `limit` of its newest lines that are kept.
async fn newest_credits(client: &Client, payee: AccountId, limit: usize) -> Result<Vec<Transfer>> {
    let selection = Selection { newest_first: true, ..Selection::default() };
    let (mut from, mut lines) = (selection.start(), Vec::new());
    for _ in 0..MAX_PAGES {
        let page = match client.selected_statement(payee, selection, from, limit as u32).await {
            Err(Error::Refused(Refusal::Pruned(_))) => break,
            page => page?,
        };
        lines.extend(page.items);
        if lines.len() >= limit || !page.more {
            break;
        }
        from = page.next;
    }
    let credits = lines.into_iter().filter_map(|line| match line.recorded.record {
        Record::Paid(it) | Record::Received(Receipt::Credit(it), _, Delivery::Credited) => Some(it),
        _ => None,
    });
    Ok(credits.filter(|it| it.payee == payee).collect())
}

#[derive(PartialEq)]
enum Likely {
    ThisRun,
    /// No run is known to have made it.
    Unnamed,
}

/// Where `paid` comes from, if that may be this file. Outside any run, a named file's payment `is_exact`: it
/// has a line's very reference. Runs' names are their owners' own, so another owner's payment is of another file.
async fn may_be_of_file(
    connection: &Connection,
    options: &Options<'_>,
    pieces: &Pieces,
    (paid, is_exact): (Transfer, bool),
) -> Result<Option<Likely>> {
    let (client, args) = (&connection.client, options.args);
    let key = connection.key(paid.payer, options.key)?.public();
    let account = client.account(paid.payer).await?.filter(|it| it.owner == key);
    if account.is_none_or(|it| paid.nonce < args.checked_below(paid.payer, it.nonce)) {
        return Ok(None);
    }
    let Some(run) = &args.run else { return Ok(Some(Likely::Unnamed)) };
    if run.reference == paid.reference {
        return Ok(Some(Likely::ThisRun));
    }
    match pieces.origin_of(client, paid).await {
        Ok(Some(Origin::Run(found))) => Ok((found == *run).then_some(Likely::ThisRun)),
        Ok(_) | Err(Error::Refused(Refusal::NotKept | Refusal::Pruned(_))) => {
            Ok(is_exact.then_some(Likely::Unnamed))
        }
        Err(error) => Err(error.into()),
    }
}

/// The origins of all that a payer has paid at one instant, and so of a whole batch. Each is read once.
#[derive(Default)]
struct Pieces(RefCell<BTreeMap<(AccountId, Timestamp), Rc<Piece>>>);

type Piece = OnceCell<HashMap<Nonce, Origin>>;

impl Pieces {
    async fn origin_of(&self, client: &Client, paid: Transfer) -> Result<Option<Origin>, Error> {
        let Some(debit) = client.order(paid.id()).await? else { return Ok(None) };
        let (payer, time) = (paid.payer, debit.time);
        let read = async || {
            let lines = client.lines_of_instant(payer, time).await?;
            Origins::default().read(client, (payer, &lines), |_| false).await
        };
        let piece = self.0.borrow_mut().entry((payer, time)).or_default().clone();
        Ok(piece.get_or_try_init(read).await?.get(&paid.nonce).cloned())
    }
}

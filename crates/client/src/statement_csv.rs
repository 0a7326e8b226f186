//! A statement as CSV, for spreadsheets and for accounting programs.

use kedge_ledger::{AccountId, Delivery, Record, Reference, Transfer};
use kedge_service::Line;

use crate::{Figure, format_time};

/// The first row of a statement in CSV.
pub fn csv_header(figure: Figure, has_currency: bool) -> String {
    let figure = figure.name();
    let currency = if has_currency { ",currency" } else { "" };
    format!(
        "time,shard,place,final,kind,payer,nonce,payee,reference,reference_hex,change,{figure}{currency}\n"
    )
}

/// One row for each of `account`'s `lines`. Each ends in its `currency`, if that is given.
pub fn csv_rows(account: AccountId, currency: Option<&str>, lines: &[Line]) -> Vec<u8> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    for Line { recorded, balance } in lines {
        let (kind, transfer) = describe(&recorded.record, account);
        let order = transfer.map(|it| it.id()).or(recorded.record.order().map(|it| it.id()));
        let reference = transfer.map(|it| it.reference).filter(|it| *it != Reference::default());
        let row = (
            format_time(recorded.time),
            recorded.shard.get(),
            // A spreadsheet would read the places 12.1 and 12.10 as one number.
            format!("#{}", recorded.place),
            recorded.anchored.is_some(),
            kind,
            order.map(|it| it.payer.get()),
            order.map(|it| it.nonce.0),
            transfer.map(|it| it.payee.get()),
            reference.and_then(as_text),
            reference.map(|it| format!("0x{}", hex::encode(it.0))),
            recorded.record.change_to(account),
            balance.0,
        );
        let written = match currency {
            Some(code) => writer.serialize((row, code)),
            None => writer.serialize(row),
        };
        written.expect("writing to memory cannot fail");
    }
    writer.into_inner().expect("writing to memory cannot fail")
}

fn describe(record: &Record, account: AccountId) -> (&'static str, Option<Transfer>) {
    match *record {
        Record::Opened(_) | Record::OpenedIn(..) => ("opened", None),
        Record::Cancelled(_) => ("cancelled", None),
        Record::Declined(it, _) => ("declined", Some(it)),
        Record::Paid(it) | Record::Sent(it, _) if it.payer == account => ("paid", Some(it)),
        Record::Paid(it) | Record::Sent(it, _) => ("received", Some(it)),
        Record::Received(it, ..) if it.transfer().payer == account => {
            ("returned", Some(*it.transfer()))
        }
        Record::Received(it, ..) => ("received", Some(*it.transfer())),
        Record::Debited(it, _) => ("debited", Some(it)),
        Record::Resolved(it, Delivery::Refunded) => ("returned", Some(it)),
        Record::Resolved(it, _) => ("received", Some(it)),
        Record::Changed(_) => ("changed", None),
        Record::Lent(_) => ("lent", None),
        Record::Issued(..) => ("issued", None),
        Record::HandedOver(..)
        | Record::Adopted(..)
        | Record::Noted(_)
        | Record::Stayed(_)
        | Record::Requested(_) => ("", None),
    }
}

/// The reference, if it is text. The payer chose it, and a spreadsheet would run `=A1` and drop the
/// zeros of `007`. So it gets an apostrophe unless it begins with a letter, and so does whatever
/// follows a semicolon, where some spreadsheets begin a new cell.
fn as_text(reference: Reference) -> Option<String> {
    let text = str::from_utf8(&reference.0).ok()?.trim_end_matches('\0');
    let guarded = |part: &str| {
        if part.starts_with(char::is_alphabetic) { part.to_owned() } else { format!("'{part}") }
    };
    (!text.contains(char::is_control))
        .then(|| Vec::from_iter(text.split(';').map(guarded)).join(";"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_stays_text_in_a_spreadsheet() {
        let cases = [
            ("rent", Some("rent")),
            ("=1+1", Some("'=1+1")),
            ("007", Some("'007")),
            ("a;@b", Some("a;'@b")),
            ("\t=1", None),
        ];
        for (text, cell) in cases {
            let mut reference = Reference::default();
            reference.0[..text.len()].copy_from_slice(text.as_bytes());
            assert_eq!(as_text(reference).as_deref(), cell);
        }
    }
}

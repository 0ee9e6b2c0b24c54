//! A transfer with an ID pays once, and every repeat gets the first answer.

use super::*;

pub(super) fn check(facts: &Facts, complaints: &mut Complaints) {
    let (ops, mut gains, mut is_exact) = (complaints.ops, HashMap::<&str, i64>::new(), true);
    for tries in facts.transfers.values() {
        let first = tries.iter().min_by(|a, b| ops[a.place].sent.total_cmp(&ops[b.place].sent));
        let first = first.unwrap().command;
        let answers = tries.iter().filter(|it| matches!(it.reply.code(), None | Some("ERR")));
        let (same, others): (Vec<_>, Vec<_>) = answers.partition(|it| it.command == first);
        for it in others.iter().filter(|it| !it.reply.is_error()) {
            complaints.add(Kind::Transfer, "an ID was accepted with another amount", &[it.place]);
        }
        if let Some(it) = same.iter().find(|it| it.reply != same[0].reply || it.reply.is_error()) {
            let text = "repeats of a transfer got different answers, or an error";
            complaints.add(Kind::Transfer, text, &[it.place, same[0].place]);
        }
        is_exact &= !same.is_empty();
        if same.iter().any(|it| *it.reply == Reply::Integer(1)) {
            let amount: i64 = first[3].parse().unwrap();
            *gains.entry(&first[1]).or_default() -= amount;
            *gains.entry(&first[2]).or_default() += amount;
        }
    }
    for &(key, found, place) in facts.final_balances.iter().filter(|_| is_exact) {
        let expected = OPENING_BALANCE + gains.get(key).unwrap_or(&0);
        if found != expected {
            let text = format_args!("{key} ended with {found}, and not {expected}");
            complaints.add(Kind::Transfer, text, &[place]);
        }
    }
}

//! The rechecks in a database of layout 8, which `layout-8-rechecks/make` had that version write.

use crate::farm::*;
use reprise_campaign::Label;
use reprise_farm::api::FarmId;
use reprise_farm::fixtures::TestDatabase;

#[test]
fn what_only_a_recheck_saw_becomes_a_finding_and_waiting_rechecks_are_made() {
    let database = TestDatabase::sqlite();
    let file = zstd::decode_all(&include_bytes!("layout-8-rechecks/farm.sqlite.zst")[..]).unwrap();
    std::fs::write(database.location(), file).unwrap();
    let mut farm = Farm::on(database);
    let names = |id| {
        let findings = farm.db.export(FarmId(id)).unwrap().findings.into_iter();
        let mut names = Vec::from_iter(findings.map(|(it, _)| (it.failure.symptom, it.id)));
        names.sort();
        names
    };
    let hunts = Vec::from_iter(farm.db.campaigns().unwrap().iter().rev().map(|it| it.id.0));
    let [old, edited, clean, back, waiting] = hunts[..] else { panic!("{hunts:?}") };
    assert_eq!(names(old).len(), 2);
    assert_eq!([edited, clean, back].map(names), [names(old), vec![], names(old)[1..].to_vec()]);
    let labels = farm.db.overview().unwrap().findings.into_iter().map(|it| it.label);
    assert_eq!(Vec::from_iter(labels), [Label::Known, Label::Gone]);

    farm.finish(FarmId(waiting), &mut fake_workers(2, never));
    let rechecks = farm.db.export(FarmId(waiting)).unwrap().rechecks;
    assert_eq!(Vec::from_iter(rechecks.iter().map(|it| it.label())), [Label::NotReproduced; 2]);
}

//! Messages that their senders never made.

use chainkv_core::{Epoch, Message, Settings};
use chainkv_fuzz::Rig;
use reprise_host::Span;

#[test]
fn a_sound_chain_ignores_a_seal_from_outside() {
    let line = |rig: &Rig, start| {
        rig.status(0).lines().find(|it| it.starts_with(start)).unwrap().to_owned()
    };
    let mut rig = Rig::serving(Settings::default());
    rig.wait(Span::secs(3));
    rig.cut_off(4);
    while line(&rig, "chain:").split('>').count() != 4 || line(&rig, "serving:") != "serving:1" {
        rig.wait(Span::millis(100));
    }
    rig.wait(Span::secs(1));
    let promised = line(&rig, "promised:");
    let seal = Message::Seal { epoch: Epoch { counter: 99, ..Epoch::default() } };
    (0..4).for_each(|to| rig.forge(4, to, &seal));
    rig.wait(Span::secs(1));
    assert_eq!(line(&rig, "promised:"), promised);
}

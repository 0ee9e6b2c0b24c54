//! Wrong rules, which show that the model can tell.

/// A way to use seats wrongly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// As in format 4, what is known of machines is kept with the data, and a copy of a directory may
    /// stand for its machine. So any machine may show the first seat that its node had.
    KeptWithData,
    /// A chain's members go on the roll only once it has committed.
    RollWaitsForCommit,
    /// Confirming a chain is taken for its commit.
    ConfirmIsCommit,
    /// Five take their epoch from their disks alone.
    EpochIgnoresRolls,
    /// Only the rolls of the five's own lineage are looked at.
    IgnoresOtherLineages,
    /// A process signs only when it confirms. That is safe, but a power cut may then need an operator.
    SignsAtConfirm,
}

impl Flaw {
    pub const ALL: [Flaw; 6] = [
        Flaw::KeptWithData,
        Flaw::RollWaitsForCommit,
        Flaw::ConfirmIsCommit,
        Flaw::EpochIgnoresRolls,
        Flaw::IgnoresOtherLineages,
        Flaw::SignsAtConfirm,
    ];
}

//! The choices that programs take from the simulator, and from which they make their requests.

use crate::{NodeId, Seed, Span};
use serde::{Deserialize, Serialize};

/// What a plan says of them. By default each is a uniform 64-bit number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Choices {
    /// In order of time. Each holds until the next.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub biases: Vec<Bias>,
    /// If present, client machines get these turns and no others, from readiness to the end of the
    /// calm. A thread that asks for a choice waits for its machine's next turn.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub only: Option<Vec<Turn>>,
}

/// Makes a few outcomes of each choice far likelier than the rest, as swarm testing does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bias {
    /// When it takes over.
    pub from: Span,
    /// Decides the favourites, and gives every other choice a new value.
    pub luck: Seed,
    /// How many favourites a choice has.
    pub favourites: u32,
    /// How often one of them is taken.
    pub percent: u32,
}

/// The choices that one thread takes at one instant, which usually make one request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Turn {
    /// When it takes them.
    pub at: Span,
    /// The client's machine.
    pub machine: NodeId,
    /// The choices, in order.
    pub values: Vec<Seed>,
}

impl Choices {
    /// Every time that it names.
    pub fn times_mut(&mut self) -> impl Iterator<Item = &mut Span> {
        let turns = self.only.iter_mut().flatten().map(|turn| &mut turn.at);
        self.biases.iter_mut().map(|bias| &mut bias.from).chain(turns)
    }
}

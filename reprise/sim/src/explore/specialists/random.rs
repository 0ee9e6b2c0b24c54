//! New plans that owe nothing to earlier runs. They give the other specialists their material.

use super::Context;
use reprise_plan::Plan;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    Some(context.new_plan().fresh())
}

//! New random plans, independent of earlier runs. The other specialists mutate what these find.

use super::Context;
use reprise_plan::Plan;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    Some(context.new_plan().fresh())
}

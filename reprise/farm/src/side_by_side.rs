//! Work on a few things at once.

use std::panic::resume_unwind;

/// Works on each item on a thread of its own. It waits for all, and gives the first error.
pub(crate) fn side_by_side<I: Send, T: Send, E: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let (mut items, work) = (items.into_iter(), &work);
    let first = items.next();
    std::thread::scope(|scope| {
        let others = Vec::from_iter(items.map(|item| scope.spawn(move || work(item))));
        let first = first.map(work);
        let others = others.into_iter().map(|it| it.join().unwrap_or_else(|it| resume_unwind(it)));
        first.into_iter().chain(others).collect()
    })
}

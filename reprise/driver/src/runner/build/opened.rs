//! Tells which of some files and folders have been opened, by any process.

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, Reader, WatchFlags};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::mem::MaybeUninit;
use std::path::PathBuf;

/// Runs `work`, and returns the files that were opened meanwhile. If they cannot be watched, as
/// when the user's limit on watches is reached, that is all of them.
pub fn opened_during<T>(files: &[PathBuf], work: impl FnOnce() -> T) -> (T, BTreeSet<PathBuf>) {
    let watches = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).and_then(|queue| {
        // One event for each file cannot overflow the queue. A folder's first may be of a file in it.
        let watch = |file: &PathBuf| {
            let once = if file.is_dir() { WatchFlags::empty() } else { WatchFlags::ONESHOT };
            inotify::add_watch(&queue, file, WatchFlags::OPEN | once)
        };
        let numbers = files.iter().map(watch).collect::<Result<Vec<i32>, _>>()?;
        Ok((queue, numbers))
    });
    let result = work();
    let opened = watches.and_then(|(queue, numbers)| {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut events, mut seen) = (Reader::new(queue, &mut buffer), BTreeSet::new());
        loop {
            // A file that is replaced ends its watch with an event, and so counts as opened.
            match events.next() {
                Ok(event) if event.events().contains(ReadFlags::QUEUE_OVERFLOW) => {
                    return Err(Errno::OVERFLOW);
                }
                Ok(event) if event.file_name().is_some() => {}
                Ok(event) => drop(seen.insert(event.wd())),
                Err(Errno::AGAIN) => break,
                Err(error) => return Err(error),
            }
        }
        let opened = files.iter().zip(numbers).filter(|(_, number)| seen.contains(number));
        Ok(opened.map(|(file, _)| file.clone()).collect())
    });
    (result, opened.unwrap_or_else(|_| files.iter().cloned().collect()))
}

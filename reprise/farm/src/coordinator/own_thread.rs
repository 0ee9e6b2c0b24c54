//! A thread that makes blocking calls, one after another, for as long as its owner lives.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use tokio::sync::oneshot;

type Call = Box<dyn FnOnce() + Send>;

pub(crate) struct OwnThread(mpsc::Sender<Call>);

impl OwnThread {
    pub fn start() -> OwnThread {
        let (sender, calls) = mpsc::channel::<Call>();
        std::thread::spawn(|| {
            calls.into_iter().for_each(|call| drop(catch_unwind(AssertUnwindSafe(call))));
        });
        OwnThread(sender)
    }

    pub async fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, String> {
        let (sender, answer) = oneshot::channel();
        self.0.send(Box::new(|| drop(sender.send(call())))).expect("the thread outlives a panic");
        answer.await.map_err(|_| "a call panicked".into())
    }
}

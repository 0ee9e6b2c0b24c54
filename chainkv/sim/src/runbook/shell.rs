//! Runs one of the operator's procedures, which is a future, over the simulated clients.

use crate::workload::log_in;
use crate::workload::resp::{Frame, Frames, NoFrame, say};
use chainkv_admin::{CallError, Console, Status};
use reprise::{ClientEvent, Clients, ConnId, NodeId, Span};
use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// The token of the operator's timers, apart from the workload's.
pub const TIMER: u64 = u64::MAX;

/// The simulated [`Console`]. A node's address is its number.
#[derive(Clone, Default)]
pub struct Terminal(pub Rc<RefCell<Screen>>);

/// What a procedure and its shell share.
#[derive(Default)]
pub struct Screen {
    now: Span,
    /// How long the operator takes to read what is shown, and to confirm.
    pub typing: Span,
    /// The `--keep` of the latest `recover`.
    pub keep: Option<NodeId>,
    calls: Vec<Call>,
    alarm: Option<Span>,
    lines: Vec<String>,
    /// The nodes that are shown while a confirmation is awaited, and the answer.
    question: Option<Vec<Status>>,
    answer: Option<bool>,
    /// How many orders to recover were sent, and of how many `recover` said that nothing was done.
    pub orders: u32,
    pub denied_orders: u32,
}

struct Call {
    node: NodeId,
    command: String,
    conn: Option<ConnId>,
    unread: Vec<u8>,
    deadline: Span,
    result: Option<Result<String, CallError>>,
}

fn span(time: Duration) -> Span {
    Span::micros(time.as_micros() as u64)
}

impl Terminal {
    async fn until<T>(&self, look: impl Fn(&mut Screen) -> Option<T>) -> T {
        poll_fn(|_| look(&mut self.0.borrow_mut()).map_or(Poll::Pending, Poll::Ready)).await
    }

    fn set_alarm(&self, after: Span) -> Span {
        self.0.borrow_mut().alarm = Some(after);
        self.0.borrow().now + after
    }

    pub async fn wait(&self, time: Span) {
        let end = self.set_alarm(time);
        self.until(|screen| (screen.now >= end).then_some(())).await;
    }
}

impl Console for Terminal {
    async fn call_each(
        &self,
        addresses: &[String],
        command: &str,
    ) -> Vec<Result<String, CallError>> {
        let deadline = self.set_alarm(span(Self::TIMEOUT));
        let call = |address: &String| Call {
            node: NodeId(address.parse().expect("an address is a node's number")),
            command: command.into(),
            conn: None,
            unread: Vec::new(),
            deadline,
            result: None,
        };
        self.0.borrow_mut().calls = addresses.iter().map(call).collect();
        self.0.borrow_mut().orders += u32::from(command.starts_with("CHAINKV RECOVER"));
        self.until(|screen| screen.calls.iter().map(|it| it.result.clone()).collect()).await
    }

    fn now(&self) -> Duration {
        Duration::from_micros(self.0.borrow().now.as_micros())
    }

    async fn sleep(&self, time: Duration) {
        self.wait(span(time)).await;
    }

    fn print(&self, line: &str) {
        self.0.borrow_mut().lines.push(line.trim_end().into());
    }

    fn note(&self, line: &str) {
        self.print(line);
    }

    async fn confirm(&self, shown: &[Status]) -> bool {
        let typing = self.0.borrow().typing;
        self.wait(typing).await;
        self.0.borrow_mut().question = Some(shown.into());
        self.until(|screen| screen.answer.take()).await
    }
}

/// It gives whether it has succeeded.
pub type Procedure = Pin<Box<dyn Future<Output = bool>>>;

pub struct Shell {
    pub terminal: Terminal,
    password: Option<&'static str>,
    procedure: Option<Procedure>,
}

impl Shell {
    pub fn new(password: Option<&'static str>) -> Shell {
        Shell { terminal: Terminal::default(), password, procedure: None }
    }

    pub fn is_busy(&self) -> bool {
        self.procedure.is_some()
    }

    /// Interrupts any procedure, as Ctrl-C does, and begins this one. What was sent may still arrive.
    pub fn replace(&mut self, clients: &mut dyn Clients, procedure: Option<Procedure>) {
        let calls = std::mem::take(&mut self.terminal.0.borrow_mut().calls);
        calls.iter().filter_map(|call| call.conn).for_each(|conn| clients.close(conn));
        self.procedure = procedure;
    }

    /// Returns whether the event was the shell's.
    pub fn take(&mut self, event: &ClientEvent<'_>) -> bool {
        let (ClientEvent::Received { conn, .. } | ClientEvent::Closed(conn)) = *event else {
            return matches!(event, ClientEvent::Timer(TIMER));
        };
        let calls = &mut self.terminal.0.borrow_mut().calls;
        let Some(call) = calls.iter_mut().find(|it| it.conn == Some(conn)) else { return false };
        call.result = match event {
            ClientEvent::Received { bytes, .. } => {
                call.unread.extend_from_slice(bytes);
                reply(&call.unread, self.password.is_some())
            }
            _ => Some(Err(CallError::Unanswered("the connection was closed".into()))),
        };
        true
    }

    /// Takes the procedure as far as it goes now, and gives its result once it has ended.
    pub fn run(
        &mut self,
        clients: &mut dyn Clients,
        mut confirm: impl FnMut(&dyn Clients, &[Status], Option<NodeId>) -> bool,
    ) -> Option<bool> {
        self.terminal.0.borrow_mut().now = clients.now();
        self.serve_calls(clients);
        loop {
            let polled =
                self.procedure.as_mut()?.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            self.serve_calls(clients);
            let screen = &mut *self.terminal.0.borrow_mut();
            screen.lines.drain(..).for_each(|line| clients.log(format_args!("{line}")));
            screen.alarm.take().into_iter().for_each(|after| clients.set_timer(TIMER, after));
            if let Poll::Ready(has_succeeded) = polled {
                self.procedure = None;
                return Some(has_succeeded);
            }
            screen.answer = Some(confirm(clients, &screen.question.take()?, screen.keep));
        }
    }

    /// Sends the new calls, and hangs up on those that have ended.
    fn serve_calls(&self, clients: &mut dyn Clients) {
        for call in &mut self.terminal.0.borrow_mut().calls {
            if clients.now() >= call.deadline {
                call.result.get_or_insert_with(|| Err(CallError::Unanswered("no answer".into())));
            }
            if call.result.is_some() {
                call.conn.take().into_iter().for_each(|conn| clients.close(conn));
            } else if call.conn.is_none() {
                let conn = *call.conn.insert(log_in(clients, call.node, self.password));
                say(clients, conn, &call.command);
            }
        }
    }
}

/// The reply to a call, once all of it has come.
fn reply(bytes: &[u8], follows_login: bool) -> Option<Result<String, CallError>> {
    let (mut frames, text) = (Frames(bytes), |bytes| String::from_utf8_lossy(bytes).into_owned());
    let mut frame = frames.take();
    if follows_login && frame == Ok(Frame::Status(b"OK")) {
        frame = frames.take();
    }
    Some(match frame {
        Ok(Frame::Status(bytes) | Frame::Bulk(bytes)) => Ok(text(bytes)),
        Ok(Frame::Integer(number)) => Ok(number.to_string()),
        Ok(Frame::Error(bytes)) => Err(CallError::Refused(text(bytes))),
        Err(NoFrame::Incomplete) => return None,
        _ => Err(CallError::Unanswered("no answer in the Redis protocol".into())),
    })
}

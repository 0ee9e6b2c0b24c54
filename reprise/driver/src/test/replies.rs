//! What a story's connections have received, through runs that begin again.

use super::error::Error;
use reprise_plan::Span;
use reprise_plan::script::ReplyPart;

/// What has arrived on one of a story's connections.
#[derive(Clone, Debug, Default)]
pub struct Received {
    /// All the bytes so far.
    pub bytes: Vec<u8>,
    /// When the last of them came.
    pub at: Span,
}

#[derive(Default)]
pub struct Replies {
    /// For each connection, what the present run has given, and what the story has read of any run.
    connections: Vec<(Received, Received)>,
    /// Whether the run has begun again since the two were compared.
    is_new_run: bool,
}

impl Replies {
    pub fn open(&mut self) {
        self.connections.push(Default::default());
    }

    pub fn read(&mut self, connection: usize) -> &Received {
        let (given, read) = &mut self.connections[connection];
        read.bytes.extend(&given.bytes[read.bytes.len()..]);
        read.at = given.at;
        read
    }

    pub fn begin_again(&mut self) {
        self.connections.iter_mut().for_each(|(given, _)| given.bytes.clear());
        self.is_new_run = true;
    }

    /// Takes all that has arrived up to the present. A story must not go on from bytes that its run lacks.
    pub fn take(&mut self, parts: impl IntoIterator<Item = ReplyPart>) -> Result<(), Error> {
        for part in parts {
            let (given, _) = &mut self.connections[part.connection];
            given.bytes.extend(&part.bytes.0);
            given.at = part.at;
        }
        if self.is_new_run
            && let Some((_, read)) =
                self.connections.iter().find(|(given, read)| !given.bytes.starts_with(&read.bytes))
        {
            return Err(Error::Story(format!(
                "a later step changed the reply that it had seen at {}; the length of a `duplicate` \
                 or a `swizzle` does that, and so can a kill that falls in a job",
                read.at
            )));
        }
        self.is_new_run = false;
        Ok(())
    }
}

#[test]
fn a_new_run_may_change_anything_but_the_bytes_that_were_read() {
    let part = |connection, millis, text: &str| ReplyPart {
        connection,
        at: Span::millis(millis),
        bytes: reprise_plan::script::Bytes(text.into()),
    };
    let goes_on_with = |parts: Vec<ReplyPart>| {
        let mut replies = Replies::default();
        (0..2).for_each(|_| replies.open());
        replies.take([part(0, 1, "read"), part(1, 2, "unread")]).unwrap();
        assert_eq!(replies.read(0).bytes, b"read");
        replies.begin_again();
        replies.take(parts).ok().map(|()| replies.read(1).bytes.clone())
    };
    assert_eq!(goes_on_with(vec![part(1, 1, "other"), part(0, 3, "read")]), Some("other".into()));
    assert_eq!(goes_on_with(vec![part(0, 1, "else"), part(1, 2, "unread")]), None);
    assert_eq!(goes_on_with(vec![part(1, 2, "unread")]), None);
}

package main

import (
	"os"
	"time"

	"../../harness"
	"go.etcd.io/etcd/clientv3"
)

var (
	ordered      = harness.Declare("a watch gives no revision twice, or before the one that it starts at")
	reliable     = harness.Declare("a watch skips no revision")
	bookmarkable = harness.Declare("a notice of progress comes after every event up to its revision")
)

// watch follows all keys on one member for a while. It starts now, in the past or in the near future.
func watch() {
	member := harness.Choose(members)
	next := harness.Choose([]int64{0, known.someRevision(), known.someRevision(), known.latest() + 3})
	lasts := harness.Choose([]time.Duration{300 * time.Millisecond, 2 * time.Second, 6 * time.Second})
	asksForProgress := os.Getenv("ASKS_FOR_PROGRESS") == "1" && harness.Below(2) == 1
	ctx, cancel := within(lasts)
	defer cancel()

	// The library resumes the watch by itself if its connection breaks.
	responses := member.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(next))
	if next == 1 {
		next = 2 // The first revision is the empty store's, and has no event.
	}
	for asksForProgress && ctx.Err() == nil && member.RequestProgress(ctx) == nil {
		next = follow(responses, next, time.After(250*time.Millisecond))
	}
	follow(responses, next, nil)
}

// follow checks responses until the watch ends or the time is up. It takes and returns the revision
// that is due next, which is 0 until a watch that starts now has had an event.
func follow(responses clientv3.WatchChan, next int64, until <-chan time.Time) int64 {
	for {
		select {
		case <-until:
			return next
		case response, isOpen := <-responses:
			if !isOpen {
				if until == nil {
					return next
				}
				responses = nil
			} else if response.Err() == nil {
				next = checkResponse(response, next)
			}
		}
	}
}

func checkResponse(response clientv3.WatchResponse, next int64) int64 {
	if response.IsProgressNotify() && next != 0 {
		reached := response.Header.Revision
		bookmarkable.Check(reached < next, "progress to %d while %d was due", reached, next)
	}
	// A revision's events never span two responses.
	for events := response.Events; len(events) > 0; {
		revision, seen := events[0].Kv.ModRevision, change{}
		for ; len(events) > 0 && events[0].Kv.ModRevision == revision; events = events[1:] {
			seen[string(events[0].Kv.Key)] = string(events[0].Kv.Value)
			if events[0].Type == clientv3.EventTypeDelete {
				seen[string(events[0].Kv.Key)] = missing
			}
		}
		if next != 0 {
			ordered.Check(revision >= next, "revision %d came while %d was due", revision, next)
			reliable.Check(revision <= next, "revision %d came while %d was due", revision, next)
		}
		known.observe(revision, seen)
		next = revision + 1
	}
	return next
}

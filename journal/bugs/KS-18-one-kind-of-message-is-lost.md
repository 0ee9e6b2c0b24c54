# The loss of one kind of message stopped service

- **Found by:** The check of service during faults.
- **How it showed:** Of 150 stories that lose one kind to or from one node, 12 never had four seconds of service again.
- **Cause:** Nothing watched requests, answers or renewals. A receiver that lacked entries or syncs came back every two seconds, since its probation never doubled.
- **Fix:** Requests and answers: see KS-17. A round of renewals that stays open is a gap, so both ends leave. The receiver's probation doubles like any other. A first version carried the round's clock into the next chain, which then seemed stalled at once.
- **Cost:** The faulty node is tried again after each probation, of up to 16 s, and service then stops again for a few seconds.
- **Test:** `service_resumes_whichever_kind_of_message_a_node_cannot_send_or_receive`.

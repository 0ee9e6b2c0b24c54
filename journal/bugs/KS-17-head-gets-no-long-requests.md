# A head that got no long requests stayed

- **Found by:** Hunts of the clean store. It was a declared bug.
- **How it showed:** Long writes through other nodes timed out for as long as the fault lasted, as with a wrong MTU.
- **Cause:** The chain committed all that reached it, and no rule looked at what gateways got.
- **Fix:** A gateway complains of the head or tail that has left a request unanswered for 2.5 s. A node that has had no backlog leaves if two complain. A complaint is `lacks_from` with the sender in it, so no format changed. A first version dropped a sound tail where the timeout was too short for the network (`regressions/short-timeout-is-no-lost-request.json`).
- **Cost:** One gateway alone evicts nobody, and a node under load ignores complaints, so those cases remain.
- **Test:** `regressions/head-that-gets-no-long-requests.json` failed in 11 of 33 runs before, and none after. `lasting_faults.rs` tries each place in the chain.

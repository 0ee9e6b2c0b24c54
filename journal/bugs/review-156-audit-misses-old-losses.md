# review-156: `farm audit` missed three kinds of loss

Found by a review of the fixes that followed the audit.

## How it showed

The programs of 3b9bb35 were made to show FARM-3 (the only worker dies with its first lease) and FARM-21 (failing short runs thrown away). `farm audit` found both records sound.
It had no check for FARM-20's merged symptoms either.

## Cause

It looked for gaps only below a checked seed, and not at the count of short runs left out or at the symptom that stood for many.

## Fix

It checks all three. When a database is upgraded, a running campaign now owes the seeds of its expired leases too.
On databases in which 3b9bb35 had shown FARM-3 (two ways), 5, 20, 21 and 22, the audit now fails and names the loss. FARM-2's doubled seed is mended by the upgrade.

## Test

Three more cases in `the_audit_sees_a_database_that_was_tampered_with`, in `reprise/farm/tests/database/leases.rs`.

## Cost

One more query in an audit. A failure that 3b9bb35 dropped, or that a worker deleted, left no row, so no audit can see it.

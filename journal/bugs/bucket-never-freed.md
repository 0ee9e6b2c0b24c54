# A bucket without `DeleteObjects` never got smaller

**How it showed.** On a store that has only S3's calls on single objects, the farm deleted nothing.

**Cause.** The library deletes even one object by the call for many. The tests' bucket had that call, and not the plain one.

**Fix.** The farm always uses the plain call. It never deleted several objects at once, so that costs nothing.

**Test.** The bucket of `reprise/farm/tests/database/store.rs` now lacks the call for many.

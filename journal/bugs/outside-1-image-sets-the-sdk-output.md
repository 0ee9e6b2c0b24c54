# outside-1: an image names its own place for assertions

**Found by** the outside check of assumptions about images and SDKs.

**How it showed.** With `ENV ANTITHESIS_OUTPUT_DIR=/out`, a false `always` passed.

**Cause.** The kernel knew two fixed paths.

**Fix.** At each `execve`, the kernel notes where the two variables lead, so a script may set them too. Records in a log are read as well. An empty value, `/dev/null`, and any value of the variables for quiet periods give way to the tester's.

**Rejected.** Letting the tester's values always win misses a program that has the image's path written in it.

**Test.** `assertions_are_read_wherever_the_sdks_variables_lead`.

# security-16: a farm's answer could overwrite the user's files

Found by the audit of 3b9bb35, in its check of security.

## How it showed

A coordinator named a finding by an absolute path, and `report` replaced that file with a plan.

## Cause

A finding's ID was any string, and became a file's name. Nor was the build in the farm's answers compared with the one submitted.

## Fix

An ID is checked wherever it is parsed or deserialised. The build of each status and copy must be that of the campaign as it was submitted
or first seen.

## Test

`driver/src/triage/finding_id.rs`: `a_name_that_could_be_a_path_is_refused_when_it_is_read`.

## Cost

None.

**Review.** A path as a finding's alias, and another build's ID, were refused. A path as the system's name did no harm.

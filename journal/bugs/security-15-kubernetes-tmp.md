# security-15: A coordinator from the Kubernetes recipe could take no build

Found by the audit of 3b9bb35, in its check of security.

## How it showed

With no writable folder for temporary files, every upload got 503.

## Cause

The recipe made the root read-only, and mounted nothing at `/tmp`.

## Fix

It mounts an `emptyDir` there. It has still not been run on Kubernetes.

## Test

`the_kubernetes_recipe_gives_a_coordinator_a_folder_for_temporary_files` in `reprise/farm/tests/coordinator.rs`, which only reads the
recipe.

## Cost

None.

**Review.** A coordinator ran as the recipe has it, but outside Kubernetes: not as root, with a read-only root and an empty `/tmp`, over TLS and on PostgreSQL. A hunt uploaded its build and found its bug.

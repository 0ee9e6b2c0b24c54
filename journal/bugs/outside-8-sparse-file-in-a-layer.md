# outside-8: a sparse file is missing from a layer

**Found by** the outside check of assumptions about images and SDKs.

**How it showed.** A program was blamed for lacking a file that `tar --sparse --format=pax` had packed.

**Cause.** `GNU.sparse.` records were ignored.

**Fix.** All three versions are read, in layers and in the outer archive. A damaged map is an error.

**Cost.** Holes take room in the build.

**Test.** `a_layer_may_have_sparse_files_in_any_format`.

# linux-8: `dlopen` passes over `library_path`

**Found by** the outside check of the emulation.

**How it showed.** A `libz.so.1` there that aborts was never loaded.

**Cause.** Only linked libraries were looked up there. The trial run saw the installed ones.

**Fix.** `Installed` shows the libraries of `library_path`, and then those of `/usr/local/lib`, wherever the linker looks. So the trial run, the packing and the list of what is left out agree. A library there whose name is in a program is packed even if only a recovery loads it.

**Rejected.** Setting `LD_LIBRARY_PATH` fails once a script clears its environment.

**Test.** `library_path_comes_first_however_and_whenever_a_library_is_loaded`.

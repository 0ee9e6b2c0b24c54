# A ready-made S3

Many newer stores keep their data in S3, and their harnesses run a MinIO beside them. We wanted `[s3]` to be enough.

| Option | For | Against |
|---|---|---|
| MinIO as a node | It runs today, from its image. | It is a large Go program in every run, and its own disk faults are mistaken for the system's. |
| The `s3s` crate, as a program on a node | It is well kept, and knows the whole protocol. | It brings about 127 crates, with tokio and hyper, which every first `--system` and CI would compile. Its threads and system calls would be emulated in every run. |
| A node that runs no program, in the simulator | It costs no system calls, and its objects cannot be lost. | The operations are ours to write. |

We took the third. Parsing is left to libraries: `httparse`, `roxmltree`, `percent-encoding`, `form_urlencoded`, `md-5` and two for dates. The lock file had all of them already.

Being a node, it needs no faults of its own. Delays, cuts and kills give what a real S3 gives: late requests, refused ones, and ones that took effect without an answer. We added only a moment of 503 after a restart, since libraries treat a status and a broken connection differently.

A request with a parameter or a condition that it does not know ends the run as `unsupported`. Answering 501 alone would have blamed the system for our gap.

# Running servers as installed

## Problem

Seven of sixteen real systems needed work on their packaging. A build was one flat table of read-only files with no links, modes or times. Programs were moved to `/usr/bin`,
where Java and PostgreSQL lost their files. Every library went into one directory, so two called `libz.so.1` clashed. Python's library had to be listed by hand, and was compiled again in each run.

## How a root meets the disk

| Option | For | Against |
|---|---|---|
| Copy the root onto each simulated disk | No new mechanism | Each run pays for every file on every machine |
| Read-only, with listed volumes | Simple | Entrypoints edit `/etc` with `sed -i`, and users must guess the list |
| Whiteouts, as overlayfs has | Familiar | A rename becomes two changes, and a power loss could keep one. That would be a false finding |
| Adopt an entry just before it changes | The disk's model of crashes applies unchanged | A directory gets an inode for each of its names when it first loses one |

Adoption was chosen; the others were reasoned about and not built. It is durable at once and unseen by faults, as if the file had always been there. Two cases needed care.
A directory that is opened before it is adopted would have no handle, so its later `fsync` would save nothing: writable directories are adopted when opened.
A reader that opened a file before a writer adopted it would go on seeing the old bytes: such readers are moved over.

The table of entries is read in place from the mapped build, so neither a process nor a run walks it.

## Which files a plain program needs

| Option | Why not |
|---|---|
| A rule for each runtime | It fits the programs that we know and no other |
| The package manager's closure | One distribution only. Python's packages are no dependency of Python, and a class path is in no package's list |
| The whole prefix | `/usr` |
| Repeat the trial run, adding what it missed | A shell script misses one command at a time, and a trial can take minutes |
| Let the trial run see this machine | Chosen. It costs no further run |

Its weakness is a file that only a fault leads to. So a used file brings its folder, and a shell script brings the commands that it names. A folder or an image has no such weakness.
The trial's result is remembered with a hash of every answer that this machine gave, the missing files included, so a remembered trial and a new one give the same build.

At first every subfolder of under 16 MiB came along, with the libraries that it links. For a Python client that was all of Debian's other Python packages, and through them ICU and Samba:
199 MB of files, and more than a farm takes. The subfolders now share one allowance.

An operator's tools and later versions never start in the trial, so each installed one is also run by itself.

The first version put a link at a script's interpreter whenever its path had been tidied. With `/bin` a link to `usr/bin`, that made `/usr/bin/sh` a link to itself.

Times are an input to the build's ID. Keeping all of them would give each checkout and each recompilation another ID. So they are kept for installed files and whole roots,
and dropped for a project's own files and for installed ELF files.

## Rewriting

A root has thousands of ELF files, and rewriting takes 30 ms a megabyte. Only those that the programs link or the trial loaded are rewritten ahead. A run rewrites any other for itself,
and keeps nothing, since a run may not change what the next one sees.

## Users

Images start as root and drop to their own user, with `gosu` or `setpriv`. So processes have IDs and capabilities. Files still have no owners: each belongs to whoever asks.
That passes every check that a server makes of its own directory, and misses bugs of ownership, which faults do not cause.

## Measured

On an overloaded machine, once each. A folder of 1.3 GB and 8,211 entries packed in 3.0 s of CPU, or 5.2 s with its trial run. Nearly all of that is the kernel copying the build.
An entrypoint like that of PostgreSQL's image, with `initdb`, a temporary server and `psql`, ran unchanged from that folder.
The files for a Python service and its client came to 72 MB with the shared allowance, and the build to 47 MB compressed.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

Before a hunt, reprise runs the system once without faults. It also runs, each by itself, any installed program or script that only an operator or an upgrade starts. In those runs the programs see:

- what every user may read in `/usr`, `/lib`, `/lib64`, `/bin`, `/sbin`, `/opt`, `/nix` and `/etc`, but not your machine's users, names, time zone or cache of libraries;
- the folders in which they are installed;
- the directories that packages have made in `/run`, `/var/lib`, `/var/log`, `/var/cache` and `/var/spool`, empty and writable.

The build gets each file that they use, the other files of its folder with up to 12 MiB of the smallest subfolders, and the commands that their shell scripts name.
From `/etc`, and from folders that packages share, it gets only the files that are used. These files are read-only. Whoever gets the build, such as a farm, can read them.

If a program looks for some other installed file only after a fault, it finds that missing. A later failure of that run names the path, and is `unsupported` unless it is a panic or an exception about something else. Add that to `also_uses`, or use a whole root.
To tell, a build holds hashes of the names that its folders leave out, so installing a package can change its ID.

| Keys of a service | What happens |
|---|---|
| `image`, `entrypoint`, `command`, `environment`, `env_file`, `working_dir`, `user`, `hostname`, `container_name`, `volumes`, `configs`, `secrets`, `profiles`, `depends_on`, `healthcheck`, `scale`, `deploy.replicas`, a network's `aliases` | They are honoured. |
| `ports`, `expose`, `build`, `labels`, `logging`, `init`, `cap_add`, `privileged` and the like | They have no effect. |
| `restart`, `stop_signal`, `tmpfs`, limits on resources, separate networks, a folder that two services may write | A note says what happens instead. |
| A named volume that services share, a fixed address, and any other key | The file is refused. |

# Renaming the simulator and the store without changing a run

**Problem.** The simulator's API and the store used coined words where the field has usual ones: `Dice`, errand,
siege, fuse, outsider. Fault kinds were 32 strings, written out in 20 files, so a misspelt kind in a search specialist
compiled and was silently never used. But some strings key random draws, some lists are sorted by name, and about 85
patches quote the source. A careless rename would change what seeds mean, and void the zoo's plans.

## Names

The renames were made by one script that tells identifiers from comments and strings. Each patch was applied to the
old tree, put through the same script, and merged three ways into the new one. `CHANGELOG.md` lists the public names.

Plans and trace hashes of seeds 1 to 12 of chainkv, raft, omnipaxos and the testbed were identical at c65095b and after
both the rename (df46aea) and the enum. Three strings keep their old spelling because they key draws: the topics
`spells` and `siege`, and the buggify site `member.ignore_probe`.

96997b9 changes chainkv's hashes, because `CHAINKV STATUS` now says `non_member` and `last_position`, and replies are
hashed. Seeds still mean the same. A seed picks probes from a sorted list, so the five new probe names were chosen to
sort where the old ones did. The guided search hashes names into features, so a saved corpus relearns those.

**Old names in plans.** The options were:

| Option | Verdict |
|---|---|
| Rewrite the plans in the repository | Users' saved plans would stop loading. |
| Put chainkv's old names in the plan parser | reprise must not know chainkv. |
| A field in `Spec` | Every system's `Spec` literal would stop compiling. |
| `System::RENAMED`, a constant with a default | Chosen: any team can rename its own roles and probes. |

**Kept.** `Span` and `Catalog`, since `Duration` and "manifest" already mean other things here. `System::survives`,
`prober` and "a fault strikes" are plain enough. The messages between driver and build keep their JSON keys, so that
an old build can still replay its findings.

## Fault kinds

`FaultKind` is generated from one list, together with its names and `Action::kind`. It sorts by name, since a seed
walks the profile's faults in sorted order; sorting by declaration would have changed every seed.

Three places that handled a new kind silently (validating it, applying it to a node, and whether it lasts) are now
exhaustive matches. Adding a dummy kind gave one error for the list, and then five in four files, each a place that
needs a decision. The compiler cannot check `defaults.toml`, so a test does, and says which line to add.

## What went wrong

- The script turned the verb "judge" into "check" and wrote "the checks that check them", and it missed one example in
  a doc comment. Replacing words does not make a comment clear, so about 380 were then rewritten by hand.
- chainkv has little duplicated logic. The repeats that a search found were signatures and the boilerplate of the bugs
  that its tests inject. Removing those did not bring it back to its size at 355af21.

# engine-4: the space of long values is never freed

Found by the outside check of the engine, at 38dd6d1f.

## How it showed
120 checkpoints after 2,400 values of 64 KiB were deleted, tables took 161 MiB for 6 MiB of data.

## Cause
A deletion weighed as much as the average entry, and an overwrite as much as itself, so their level never reached its target. Deletions were also too short to call for a checkpoint.

## Fix
After each checkpoint `waste.rs` samples the tables by bytes, and looks for what has replaced each sample. If over a sixth is waste, the table that hides most beyond its own weight is merged. Changes are saved once they are ten seconds old and writes pause for three, or after an hour.

Recording what each deletion hides would have changed the format, and misses a `SET` that reads nothing. Sampling the upper table's keys misses a few long values among many short ones. Saving by age alone would have members save different entries.

## Test
`long_values_are_freed_though_what_replaces_them_is_short`, `a_store_that_is_emptied_and_left_idle_frees_its_tables`.

## Cost, and what is left
Up to 256 samples of three reads for each checkpoint, and as many again for each table that is merged for waste. Tables under 16 MiB in all are left alone, so hunts never reach this code.

# draft-is-read-as-parquet

**Found by** a model's reading of 0.6.0 against what it relies on.

**Shown.** `HOUR.partial` lay beside the finished files during an export, or after a kill. Readers of a whole folder skip only names that begin with a dot or an underscore.

**Fix.** The draft is `.HOUR.partial`.

**Test.** `readers_of_the_folder_skip_a_draft`, in `crates/export/src/closed/folder.rs`.

**Cost.** A draft that 0.6.0 has left must be deleted by hand.

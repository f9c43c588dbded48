# One bad byte, without any index

Half of `one_bad_byte_is_placed_without_any_index` still had the running index. It removed the file without syncing the folder, and a snapshot has only what is synced.
It now syncs the folder. Nothing else has changed, so it is stricter.

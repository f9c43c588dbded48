# Going back to 0.4 destroyed the readings of 0.5

**Found by** a tester of the operator's tools, who took the changelog's way back and later upgraded again.

**It showed** as all 1,923 readings that 0.5 had acked being gone, under 0.5 too.

**Cause.** 0.5 left nothing in a gateway's folder that 0.4 refuses. 0.4 took the new blocks for a torn end, and recorded that the run had ended before them.

**Fix.** [The file that names a folder's format](../folders-prove-what-they-are.md) is one that 0.4 and 0.5.0 already refuse. No other file is created or written until it is there.

**Test.** `a_folder_names_its_format_as_earlier_releases_refuse_it` in the runtime. The tester's case, which played the real 0.4, was deleted in 0.6.

**Cost.** 0.5.0 refuses the folder too, so a node goes back only with an empty one. Folders that 0.4 has already harmed are not mended.

# A node opened a folder of a later format

**Found by** a tester of the operator's tools, who gave every block of three gateways' logs the version 9.

**It showed** as 12 changed files and a loss for every feeder. The manual said that such a folder is refused unchanged.

**Cause.** No folder named its format, and the log took a block of an unknown version for damage.

**Fix.** [Folders name their format](../folders-prove-what-they-are.md), and `folder::inspect` refuses a later one before anything is written. The log also refuses two sound blocks of one later version.
Refusing at one such block was the first idea, but that byte has no checksum.

**Tests.** `every_role_refuses_a_later_format_and_changes_nothing` in the runtime, and `later_format` in the store.

**Cost.** Two reads of 12 bytes when a log is opened.

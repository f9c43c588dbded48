# console-speaks-the-apis-language

Found by an outside test of 0.6.0.

**Showed:** -5 kW gave "expected u64 at line 1 column 16", and a doubtful order said to use `--force`. End called a stream "the dispatch", a schedule was cleared with "Give", and 1 min after 5 min stayed in the past. The MW readout ran together, and was cut at 1,024 px.

**Cause:** the form left ranges to the API, and passed its words on.

**Fix:** the form checks its fields' signs and sizes, and the dialog names the tick box. Buttons name their order, and choosing 1 min after a longer span that ended now goes live again. At first every such span moved to the present, whose last second is unfinished, so the readout was empty. The readout has two lines.

**Left:** a schedule's row has no value or author, and the time before the cluster's first start is hatched as partial.

**Test:** `crates/aggregator/console/test/truth.test.js`.

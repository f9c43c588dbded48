# Changed test: the reserve under a limit

`reserve_and_delivery_match_…` ends by lowering the default limit, and demands that the reserve then be under a quarter. It judged the first whole window from the one that held the aggregator's time.

That window can begin before the limit was ordered, and a window's reserve is that of the commands in force in it. The test then saw the whole reserve, and the watts of a dispatch that it had cleared since.
With a release build that failed 1 run of 12, and 1 of 8 with stalls. With the unoptimised build, whose subcommands take longer, none of 12 failed.

It now judges the first whole window that begins after the limiting command, which it already found in the log. The bound is the same.

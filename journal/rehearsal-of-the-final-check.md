# A rehearsal of the final check

The checks that CI leaves out had five commands, no resumption, and together took about five hours in turn. So they were last played in full on 0.5.
Now [`audit/run`](../docs/internals/testing.md#before-a-release) plays them all, side by side, and keeps every run's result in a file that only grows.

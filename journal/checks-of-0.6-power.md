# An outside check of 0.6: power and answers

A tester who wrote none of the code played these, on real processes.

## Finds

- [new-stream-hides-revisions](bugs/new-stream-hides-revisions.md)

# A gateway reads its own streams

## The problem

With a million devices a third of a gateway's time went to events, and not to readings or feeders. In one profile of 590 ns a reading, the links' thread took 89, the log's 46, and the main thread's sleeping, waking of others and empty reads 57.
Only 42 of the links' 89 were TCP, TLS and decoding. The rest was waking: the thread woke for each batch that the main thread sent, and for each message that came, about 160 times a second. For many of those it then woke the main thread.

## The options

| Option | Verdict |
|---|---|
| Let messages gather, as an aggregator does | A commit's message and its answer would each wait |
| Run all of Tokio on the main thread | Relays' answers would wake it 40 times a second, its timers have steps of 1 ms, and it would encrypt every export and repair |
| Ask the relays half as often | It saves 40 of 215 messages a second, but the steering would learn later of a device that lacks acks |
| Two phases of commits in a round, not four | By arithmetic 3%. A sync would have to wait for two partners, and [acks have no time left](longer-bundles.md) |
| **The main thread reads established streams, and any thread writes a few small messages itself** | Chosen |

The links' thread still makes and answers calls, and writes whatever is over 48 kB or finds the kernel full. The reading code is the same future in both cases, and only its socket differs.
One `epoll_wait` tells the main thread which streams have data, and whether the socket of urgent messages has any. That also replaces an empty read after each step.
A relay's stream wakes nobody.

Other roles keep their reading on the links' thread, since a large roster or snapshot would hold up a lease or a command.

## The price

- The main thread does the TLS of its copies and repairs.
- While it stands still, only the kernel's buffers take what its peers send, where 16 MB more did. If they stay full for 2 s the stream breaks, as it does when the process is paused.

## A mistake

For a while a queue counted its messages' capacity, not their length. A vector that has just grown has twice its length, so the queue refused messages at half its size. A new test of order found it, by hanging.

## What it gained

It was not timed by itself. By the profile above it saves up to 50 of 590 ns with a million devices, and about half as much with two.

# Reading batches

A bulk load should run at 10 to 20M pairs a second, and every pair passes through a gateway as CSV. I wanted 5M rows a
second from one core, through parsing, hashing the household, numbering the segment and slicing by group.

## FastCSV against a byte scanner

I wrote it with FastCSV first (9f9ffe4), then as a scanner over bytes (193449f). `IngestBenchmark` feeds one thread
100 batches of 100,000 rows of about 36 bytes, with segments drawn uniformly, which is the worst case for caches. The
figures are millions of rows a second, as the range of the last three of five passes. The machine was a 32-core AMD EPYC
virtual machine with a load average near 20 from other work, so trust the ratios.

| segments | rows for each household | FastCSV, parsing | scanner, parsing | FastCSV, to slices | scanner, to slices |
|---|---|---|---|---|---|
| 100,000 | 50 | 12.3-12.9 | 76-93 | 4.8-5.5 | 7.6-8.5 |
| 4M | 50 | 8.9-13.2 | 61-66 | 3.9-4.1 | 5.4-5.5 |
| 4M | 1 | 7.3-12.6 | 63-66 | 2.7-3.5 | 4.1-4.4 |

The scanner parses five to seven times as fast, and the whole path gains about 40%. FastCSV decodes bytes to chars and
makes two strings a row, which we then encode again. The scanner finds delimiters eight bytes at a time, and only checks
UTF-8 in fields that have a high bit. It is also easier to make strict: the FastCSV version had no line number for
invalid UTF-8, and wrapped a cut-off gzip stream in an unchecked exception, which a test saw as a 500.

So the scanner stayed. The goal is met when households come in runs, and missed by a sixth when every row has a
different one. What remains is mostly the dictionary's cache misses ([segment-numbers.md](segment-numbers.md)). The first
pass, in which 37% of the rows bring a new name and the JIT is cold, ran at 1.1 to 1.2M.

I had expected to skip hashing when a household repeats. Hashing turned out to be about 3% of the profile, so I left it.
A repeated segment is skipped, because that saves a look-up.

The price of our own parser is testing it. It is compared with a regular expression for the grammar on the 20,000
shortest bodies over five letters, and under Jazzer: 1.0M runs in a minute found nothing. Nor did 2.2M runs on the JSON
reader, or 2.2M on name log entries. Jazzer did instrument 155 classes even when only replaying, for all the tests that
followed in the same JVM, so it is now confined to the decoders.

## Nothing saved, in bounded memory

A bad last row must leave no trace, so new names cannot go to the name log while rows stream in. Rows with known
segments become 16-byte pairs at once, and the others wait with their names. A million new names of 256 bytes are 256 MB,
so all but the first 16 MB wait in a temporary file. That batch, 514 MB on the wire, took 5.7 s on a 384 MB heap, with the
catalog in the same process and a stand-in for the log.

## Overload

On the same heap and two cores' worth of threads, 30 clients sent million-row batches, 150 sent 100,000-row batches, 10
sent 50 MB plans and 50 sent small plans, for 25 s. 352 batches were acknowledged and 1,273 got 429. No connection broke,
memory held, and the next batch took 0.26 s.

It showed one fault: 176 small plans got 429. A large plan at the head of the queue waited for the lane to empty, and
everything queued behind it. Long queries now have a lane of their own.

Rereading the code, I also found that a batch waiting for memory kept its turn on the parsing cores. With one core,
the batch that could have finished and freed the memory would have stood still behind it. A batch now gives up its turn
whenever it waits.

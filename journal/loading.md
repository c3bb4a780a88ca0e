# Loading files, and the client under it

All timings are single runs on a 32-core machine that other work kept at a load of 30 to 200. Trust the order of
magnitude only.

## A bad file should save nothing, but files outgrow memory

A batch is atomic and a file is not, and pairs cannot be removed. Three ways to handle a bad row were weighed; only the
last was built.

- Check every file, then send it. That doubles the reading, which at 3 to 5M pairs/s would put us near or under the 2M/s
  target, and it cannot work on a pipe.
- Hold each file's first million pairs until it ends. That costs tens of megabytes for each reader, and in a folder of
  small files the good ones are already saved when the bad one turns up.
- Check the smallest 32 MiB of the load first, with a short pipe held in memory like a file. Small loads are then all or
  nothing, across files, and large ones pay a bounded extra read.

For the rest, the message has to be exact. One thread reads each file in order, and after a bad row the good rows
before it are flushed, so "through line N, and none after" is true. That rules out splitting one file over threads. It
was not needed: one thread with FastCSV gave 2.8 to 5.3M pairs/s, even with decompression on the same thread.

## Guess nothing

The delimiter is whichever one splits a line into the column names that we know, so no statistics are involved, and
titles above the header come for free. A file without a header is refused, because swapped columns would load without
complaint and could not be undone. Lists are the ambiguous case: `a b` may be one ID or two, and in `a;b|c` either mark
may belong to an ID. Both get a refusal that names the option.

FastCSV decodes by byte-order mark in one call, but replaces bad bytes with U+FFFD. That would merge `café` and `cafè`
from a Latin-1 file, so IDs with that character are refused. The price is that an ID which really contains it can be
sent only over HTTP.

Two samples were rewritten in 70 ways, as spreadsheets and people save files. None was misread. Six were refused with
their cause (empty, a missing or blank column, a Markdown fence), and two had only a header and loaded nothing.

## Parquet took three tries

| reader | flat, 100M pairs | lists of 50, 100M pairs |
|---|---|---|
| Hardwood's row reader | 38.7 s (uncompressed), 512 MB heap | 512 MB heap full before the first row, and it hung |
| column readers, batches sized by values, 2 pages ahead | not run | out of memory at 512 MB, and at 2 GB after 60M pairs |
| the same with 2 decoding threads | 25.1 s and 31.6 s (Snappy), 512 MB heap | 44.1 s, 1 GB heap |

The row reader counts a batch in rows, however long their lists are. I expected the column readers to settle it, and
they did not: each of the library's threads, one for each core, keeps a buffer as large as the largest page it has
seen, and these pages are very large. The small test files showed none of this.

Flipping each byte of a 448-byte Snappy file aborted the JVM with `malloc(): corrupted top size`. Hardwood sizes a
native buffer from the page header, and Snappy writes as much as its own prefix says. The only newer release was a beta,
so `SnappyPages` compares the two sizes first, using the library's internal header reader. It can go once the library
checks. After that, 1,344 damaged copies gave 741 refusals and no crash or hang. The other 603 loaded, 26 of them with
fewer pairs: that file has no checksums, so nothing can tell. Twenty files from pyarrow (five codecs, both page
versions, flat and lists) gave the right number of pairs.

## Fuzzing

Jazzer ran the whole text path, from the first bytes to the batch, for 65,898 inputs in one run and 93,400 in another, and
found nothing. Its agent stays in the test JVM and prints to standard error, which broke a test of the commands' output,
so the fuzz test runs only on request.

## When to ask a second gateway

A paused gateway accepts connections and says nothing. A fixed short delay before asking another would double the load
on a cluster that is merely slow, so the delay is three times the usual wait for that endpoint, and at least 1 s. The
silent gateway is then avoided for 10 s. With one of two gateways paused for 8 s, a load of 50M pairs into six nodes
went on and finished in 27 s.

## The page

The answer bounds only the total, so the band around the curve is that margin scaled, and the caption says so. A shared
link keeps the question in the fragment, with its version last: a link cut short in a chat would otherwise ask a
different question and look fine. The browser test found that the chart's legend was empty until the pointer entered
it.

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

## Refuse, with a way to say that it was meant

Version 0.3.0 gave a note for a spreadsheet's number in the first 64 KiB, and for padded IDs, and saved them. Ordinary
exports showed 19 kinds of file that loaded wrong pairs with exit code 0. Repairing each kind was weighed and not built:
most repairs are guesses (is `1234.0` the ID `1234`?), and a wrong guess cannot be undone. Three rules refuse them instead.

- **Every row has the header's shape.** That catches cut rows, shifted cells and row numbers. It also refuses the short
  rows that some spreadsheets write, so `--ragged-rows` exists.
- **No ID looks like a format's leftovers.** `IdRules` holds the patterns, for the loader and the gateway. A test on bytes
  passes nearly every real ID before any pattern runs, and a seeded test checks that it never hides one. The loader
  tells the gateway that it has checked, so a row is checked once.
- **A folder that describes itself is obeyed or refused.** Replaying a Delta log was not built: checkpoints and
  deletion vectors make that a reader of its own.

Digests in both cases are found by remembering the case of the first, and not by finding one digest twice, which would
need memory for every household. The price is that Apple's upper-case device IDs beside Android's lower-case ones are
refused too. Folding them does no harm.

Three samples were rewritten in 113 ways, as spreadsheets and people save files. That showed three more kinds of ID
that became other households: `1.001`, `inf` and full-width digits. My first message for a shifted row advised
`--ragged-rows`, which would have loaded the shifted cells; a backslash before the delimiter is now refused whatever the options.

Seconds for `reach load --check`, as the median of six alternating runs at a load of 45 to 100. Runs of one build differ by up to half.

| file | 0.3.0 | with the rules |
|---|---|---|
| CSV, 20M pairs | 5.6 | 5.5 |
| the same in gzip | 7.1 | 7.9 |
| CSV, 10M pairs with SHA-256 households and two other columns | 5.3 | 5.9 |
| CSV, 20M pairs in lists of 25 | 4.2 | 4.5 |
| Parquet, Snappy | 5.7 | 5.3 |
| Parquet, gzip | 5.4 | 6.5 |

Gzip in Parquet is unpacked twice, because Hardwood's own decoder skips the checksum where libdeflate is missing. At the
gateway, `IngestBenchmark 1000000 25` parses 42M rows/s on one thread without the rules and 28M with them. The whole
path to slices, at 2.9 to 4.4M, shows no difference.

## One gzip decoder

The JDK's decoder takes a damaged or cut header of a later member for the end of the data, so a gateway acknowledged
half of a batch. Commons Compress refuses that, and any bytes after the last member. It reads a member's name into memory
however long it is, so `Gzip` stops after 1 MiB that unpacks to nothing.

## Swapped columns

A swapped load makes a segment name of every household, names are never freed, and a gateway with 4 GiB is full at about
40M. A limit on new names for each batch was weighed and not built: a true catalog of 40M small segments has the same shape,
with nearly every row new. So `SwapGuard` looks at what the IDs are. The sure sign is households that are known segments. A
file from a new source lacks it, so a `/` in the wrong column counts too, but only from 1M names, where a mistake starts to
cost memory. The last resort is to stop bulk growth at 45M. That leaves the rest of the 100M for true segments, but not the
memory, which only freeing names would give back. With 2M pairs loaded, the same file swapped was refused at its first batches.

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

## Speed by format

These figures are of 0.5.0. Later releases take about a quarter more CPU time to read Parquet, and read large Parquet and compressed files twice.

These are two runs of `./reach load --url ... FILE` with a 1 GB heap, sent to a local server that discards the batches. So they measure the loader, and a small
cluster may be slower. Both ran on two cores of an AMD EPYC whose other cores were busy. The 50M pairs are those of `./reach generate --pairs 50M --order scattered`, and
DuckDB wrote the other formats.

| format | size | seconds | M pairs/s |
|---|---|---|---|
| CSV | 1.4 GB | 12.2, 13.8 | 3.8 |
| CSV, gzip | 0.4 GB | 15.9, 18.8 | 2.9 |
| CSV, zstd | 0.5 GB | 18.2, 19.6 | 2.6 |
| JSON Lines | 2.8 GB | 20.2, 18.6 | 2.6 |
| Parquet, Snappy | 0.8 GB | 14.1, 18.2 | 3.1 |
| Parquet, zstd, a list for each household | 0.3 GB | 52.3, 47.8 | 1.0 |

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

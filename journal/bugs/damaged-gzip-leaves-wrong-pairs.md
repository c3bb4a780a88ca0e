# A damaged gzip file left wrong pairs

**Found by** the project's own records, and shown on real nodes by an independent test of the known losses.

**How it showed.** One bit flipped in a file of 37.6 MiB. The load failed at the checksum, after 1.9M pairs were saved, and advised repeating it. After a repeat with
the good file, 8 pairs stayed that it never had.

**Cause.** Only the smallest 32 MiB of a load were read before sending, and gzip's checksum comes after the rows that it covers.

**Fix.** `Format.verified` unpacks any other gzip or zstd input to its end before its first row is sent. A long pipe of either is copied to a temporary file for
that, since a warning in its report would leave the wrong pairs. Parquet had the same fault where a flipped bit garbles a page and only a later value shows it,
so it is read through first too. `erase` uses the same loader. `--replace` and the gateway already read everything before any of it takes effect.

**Cost.** A large compressed file is unpacked twice, and a large Parquet file decoded twice. A compressed pipe of 32 MiB or more needs room in the temporary
folder, and sends nothing until it ends.

**Tests.** `DamagedFilesTest.largeCompressedInputThatFailsItsChecksumSavesNothing` and `largeParquetFileWithDamageNearItsEndSavesNothing`.

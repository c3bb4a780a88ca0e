# Loading from S3

Exports had to be downloaded first. The goal was four fifths of the speed from a local disk. **Large text files about meet it, Parquet is unclear, and small loads miss it,** since Amazon's library takes about a second to start.

Only the chosen design was built.

| option | against |
|---|---|
| Copy to a temporary folder | It needs the export's size in disk, and nothing is sent until all has come. |
| A second kind of input in the loader | The rules for manifests, hidden files, partitions and table logs all read paths. Each would be written twice. |
| One long request for each object | It is idle while the cluster holds the load back, and servers close such connections. Parquet is read at several places at once. |
| **A read-only file system, with blocks of 1 MiB fetched ahead** | Java's interfaces have many methods that are never called. |

Every range names the version that was listed, so two passes over a file see the same bytes. A broken range goes on from its last byte, since a path that cuts every connection early would never let a whole one through. The test cuts each at 300 kB.

## Times

One node, MinIO and the command shared two cores of a very busy machine, so MinIO's own work counts against S3. These are the seconds of whole commands, three runs in turn. The last column adds 30 ms to each request.

| input | local | MinIO | MinIO, delayed |
|---|---|---|---|
| 1,000 rows | 3.0, 1.7, 2.0 | 3.3, 2.7, 3.0 | 3.2, 3.1, 3.7 |
| 7M rows, CSV | 9.9, 7.6, 9.4 | 11.1, 12.5, 14.5 | 10.5, 9.3, 10.7 |
| gzip | 9.5, 9.5, 8.3 | 9.3, 13.8, 9.5 | 11.4, 10.1, 9.6 |
| Parquet | 13.2, 17.5, 11.1 | 15.3, 19.5, 13.7 | 20.5, 19.3, 20.6 |
| 3M rows in 1,000 files | 20.3, 16.3, 19.1 | 25.7, 20.7, 19.1 | 20.7, 20.3, 20.0 |
| 28M rows in four files, CSV | 28.3, 23.5, 24.3 | 30.1, 29.6, 31.3 | |
| gzip | 22.0, 25.3, 19.3 | 25.7, 29.0, 21.3 | |
| Parquet | 27.3, 37.6, 93.1 | 39.6, 49.0, 27.5 | |

By the medians, 28M rows load at 81% of the local speed as CSV, and at 85% as gzip. The last row is mostly noise: the command's own CPU was 33 to 35 s from disk, and 32 to 37 from S3. Nothing was run against Amazon's S3, or over TLS.

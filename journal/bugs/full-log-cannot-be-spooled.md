# A full log could not be spooled

**What happened.** Both groups of a cluster lacked a replica, so the log kept everything until its disks were full. One replica came back, and spools could then have freed half of the log. None was written, and batches got 429 until the other was back too.
So after a failure domain had been away for long, one host that stayed dead stopped all ingest until its groups had been copied, or for good if they had nowhere to go.

**Why.** A spool is written before its blocks are dropped, and a log node refused it at the same limit as a batch.

**The fix.** A spool that finds no quorum with room, and lacks some group, may take half of the reserve that flushes may use. Only then, since otherwise one full node among roomy ones would collect spools, and leave its replicas less room to flush.

**What is left.** A spool has up to 8 MB, or one block. So this may not be enough room on a disk of under 1 GB.

# Parts that could not be unpacked were skipped, and notes loaded

**Found by** an independent test of the clients and connectors.

**How it showed.** `--replace` skipped `000001_0.deflate` and `000001_0.csv.asc` with a note, and dropped a quarter of a segment. Another test saw `notes.txt` and `rowcount.txt` load as households.

**Cause.** A file with no header in sight counted as no data, and `.asc` as a signature. Any `.txt` counted as data.

**Fix.** A file of unknown kind stops the load if its bytes are not text, or are in PGP's armour. Among lists of households, so does text with a name such as `notes.txt`, and with `--segment` any unnumbered text beside numbered parts.

**Cost.** Such files must be moved away, or the others named.

**Tests.** `TwoReadingsTest.aPartThatCannotBeUnpackedStopsTheLoad` and `textAboutAnExportIsNoListOfHouseholds`.

package reach.names;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.apache.commons.io.function.IOConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Refusal;
import reach.runtime.Disk;
import reach.wire.Checksum;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// All that a start would work out from the [KeptNames], so that it need not read them. The file
/// `cells` has the pages of the [HashIndex], and `index` has, as [WireWriter] writes them:
///
///     the format version
///     the kept names' own description, which it must match
///     where each chunk of the text starts, and each full chunk's digest
///     each page's depth, entries and CRC32C
///     the CRC32C of everything above
///
/// No name is then checked until its use. If one is damaged, [#forget] has the next start check all.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record KeptIndex(Path folder, long[] chunkOffsets, long[] digests, int[] pages) {
  static final String CELLS = "cells";
  static final String INDEX = "index";

  private static final Logger LOG = LoggerFactory.getLogger(KeptIndex.class);
  private static final String SUBJECT = "the index of the kept names";
  private static final int VERSION = 1;
  private static final int FIELDS = 3;

  static Optional<KeptIndex> readFrom(Path folder, KeptNames names) {
    try {
      var in = new WireReader(Checksum.unseal(Files.readAllBytes(folder.resolve(INDEX)), SUBJECT));
      in.expectVersion(SUBJECT, VERSION);
      return Arrays.equals(in.readBytes(), names.toBytes())
          ? Optional.of(new KeptIndex(folder, in.readLongs(), in.readLongs(), in.readInts()))
          : Optional.empty();
    } catch (IOException | Refusal _) {
      return Optional.empty();
    }
  }

  /// Gives the bytes of `cells` to a writer, and returns those of `index`. Names may be added
  /// meanwhile.
  static byte[] write(KeptNames names, NameText text, HashIndex index, IOConsumer<byte[]> cells)
      throws IOException {
    int count = names.mark().names();
    var pages = new IntArrayList();
    for (long hash = 0; hash < 1L << Integer.SIZE; ) {
      HashIndex.Image page = index.imageOf((int) hash, count);
      byte[] bytes = page.cells().toArray(JAVA_BYTE);
      pages.addAll(IntArrayList.of(page.depth(), page.entries(), Checksum.of(bytes)));
      cells.accept(bytes);
      hash += 1L << (Integer.SIZE - page.depth());
    }
    var out = new WireWriter();
    out.writeVarint(VERSION);
    out.writeBytes(names.toBytes());
    out.writeLongs(text.chunkOffsets(count));
    out.writeLongs(text.digests(count));
    out.writeInts(pages.toIntArray());
    return Checksum.seal(out.toBytes());
  }

  /// Fills an empty text and index, or else leaves them empty. The cells are copied, since the disk
  /// could change a page of a mapping after its check.
  void restore(Disk disk, Mark mark, NameText text, HashIndex index) {
    HashIndex.Restore restore = index.new Restore();
    try {
      for (int at = 0; at < pages.length; at += FIELDS) {
        long offset = (long) at / FIELDS * HashIndex.PAGE_BYTES;
        byte[] bytes = disk.read(folder.resolve(CELLS), offset, HashIndex.PAGE_BYTES);
        if (Checksum.of(bytes) != pages[at + 2]) {
          throw new IOException("a page fails its checksum");
        }
        restore.add(new HashIndex.Image(pages[at], pages[at + 1], MemorySegment.ofArray(bytes)));
      }
    } catch (IOException | UncheckedIOException unusable) {
      LOG.info("passing over {}: {}", SUBJECT, unusable.toString());
      restore.abandon();
      return;
    }
    text.restore(mark, chunkOffsets, digests);
    restore.finish();
  }

  static void forget(Disk disk, Path folder) {
    try {
      disk.delete(folder.resolve(INDEX));
    } catch (IOException | UncheckedIOException failure) {
      LOG.warn("{} cannot be deleted, and may stop the next start too", folder, failure);
    }
  }
}

package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import reach.base.Reason;
import reach.base.Refusal;

/// Streams the rows of a batch.
final class BatchCsv {
  /// Takes each row's IDs, which are valid only during the call.
  @FunctionalInterface
  interface Sink {
    void row(byte[] bytes, int segment, int segmentLength, int household, int householdLength);
  }

  private BatchCsv() {}

  /// Returns the number of rows.
  static int read(InputStream in, Sink sink) throws IOException {
    byte[] both = new byte[2 * Limits.ID_BYTES];
    int rows = -1;
    try (CsvReader<CsvRecord> reader =
        CsvReader.builder()
            .skipEmptyLines(false)
            .maxBufferSize(1 << 16)
            .ofCsvRecord(new InputStreamReader(in, UTF_8.newDecoder()))) {
      for (CsvRecord record : reader) {
        if (++rows == 0) {
          if (!String.join(",", record.getFields()).matches("\uFEFF?segment,household")) {
            throw new Refusal(Reason.MALFORMED, "line 1: the header must be segment,household");
          }
          continue;
        }
        if (rows > Limits.BATCH_ROWS) {
          throw new Refusal(Reason.TOO_LARGE, "a batch holds at most 1,000,000 rows");
        }
        int segmentLength = copy(record, 0, both, 0);
        sink.row(both, 0, segmentLength, segmentLength, copy(record, 1, both, segmentLength));
      }
    } catch (CsvParseException e) {
      throw new Refusal(Reason.MALFORMED, String.valueOf(e.getMessage()));
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CharacterCodingException) {
        throw new Refusal(Reason.MALFORMED, "the body is not valid UTF-8");
      }
      throw e;
    }
    if (rows < 0) {
      throw new Refusal(Reason.MALFORMED, "line 1: the header must be segment,household");
    }
    return rows;
  }

  private static int copy(CsvRecord record, int field, byte[] into, int offset) {
    byte[] id = record.getField(field).getBytes(UTF_8);
    if (id.length == 0 || id.length > Limits.ID_BYTES) {
      throw new Refusal(
          Reason.MALFORMED,
          "line " + record.getStartingLineNumber() + ": an ID must be 1 to 256 bytes");
    }
    System.arraycopy(id, 0, into, offset, id.length);
    return id.length;
  }
}

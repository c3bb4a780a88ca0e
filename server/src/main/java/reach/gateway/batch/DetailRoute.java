package reach.gateway.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import reach.api.DetailReceipt;
import reach.base.Deadline;
import reach.change.Detail;
import reach.change.DetailBatch;
import reach.gateway.change.Idempotency;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.Limits;
import reach.gateway.http.Reply;
import reach.io.DetailCsv;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeSummary;
import reach.manifest.PrefixCover;
import reach.names.Dictionary;
import reach.names.NameList;
import reach.sketch.Sharding;

/// Serves `POST /v1/details`.
public record DetailRoute(Backend backend, Sharding sharding) {
  private static final long BODY_BYTES = (DetailCsv.REQUEST_ROWS + 1L) * Limits.ROW_BYTES;
  private static final int FIXED_BYTES = 512 << 10;

  /// What a row costs beside its text, in objects and in the batch's maps.
  private static final int BYTES_PER_ROW = 256;

  /// A name is held as it was read, in its slice, and several times over as the block is sent.
  private static final int COPIES_OF_A_NAME = 5;

  public Reply describe(Exchange exchange) {
    Ingest.requireCsv(exchange);
    var idempotency = new Idempotency(exchange, backend);
    long length = Math.clamp(exchange.context().req().getContentLengthLong(), 0, BODY_BYTES);
    List<DetailCsv.Row> rows =
        exchange.parse(FIXED_BYTES + length, () -> read(exchange, idempotency));
    Deadline deadline = exchange.deadline();
    Dictionary dictionary = backend.dictionary();
    dictionary.sync(deadline);
    int known = dictionary.names().size();
    int[] numbers = numbersOf(rows, known);
    Saved saved = idempotency.settled(() -> save(rows, numbers, known, idempotency, deadline));
    if (!saved.replayed()) {
      return receipt(saved, rows, numbers);
    }
    // The copy that took effect may have known fewer segments, or more.
    dictionary.sync(deadline);
    return receipt(saved, rows, numbersOf(rows, (int) idempotency.agreed(known)));
  }

  private static List<DetailCsv.Row> read(Exchange exchange, Idempotency idempotency)
      throws IOException {
    List<DetailCsv.Row> rows = new ArrayList<>();
    long[] bytes = {FIXED_BYTES};
    Consumer<DetailCsv.Row> keep =
        row -> {
          int nameBytes = row.name() == null ? 0 : row.name().length;
          bytes[0] += BYTES_PER_ROW + row.segment().length + (long) COPIES_OF_A_NAME * nameBytes;
          if (!exchange.reservation().holds(bytes[0])) {
            exchange.reservation().growTo(bytes[0] + bytes[0] / 8);
          }
          rows.add(row);
        };
    return exchange.read(
        BODY_BYTES,
        csv -> {
          DetailCsv.readRequest(idempotency.digesting(csv), exchange.caller().scope(), keep);
          return rows;
        });
  }

  /// Each row's segment, or -1 unless it is among the first `known`.
  private int[] numbersOf(List<DetailCsv.Row> rows, int known) {
    var numbers = new IntArrayList(rows.size());
    var ids = new NameList();
    for (Iterator<DetailCsv.Row> each = rows.iterator(); each.hasNext(); ) {
      byte[] id = each.next().segment();
      ids.add(id, 0, id.length);
      if (ids.full() || !each.hasNext()) {
        numbers.addElements(numbers.size(), backend.dictionary().findAmongFirst(known, ids));
        ids.clear();
      }
    }
    return numbers.toIntArray();
  }

  private Saved save(
      List<DetailCsv.Row> rows,
      int[] numbers,
      int known,
      Idempotency idempotency,
      Deadline deadline) {
    if (!idempotency.hasKey() && Arrays.stream(numbers).allMatch(number -> number < 0)) {
      return new Saved(backend.manifest().markedSnapshot(deadline), false);
    }
    var batch = new DetailBatch();
    var cover = new PrefixCover();
    for (int i = 0; i < numbers.length; i++) {
      byte[] name = rows.get(i).name();
      String cpm = rows.get(i).cpm();
      if (numbers[i] >= 0) {
        cover.add(rows.get(i).segment(), 0, rows.get(i).segment().length);
      }
      if (numbers[i] >= 0 && name != null) {
        batch.set(Detail.NAME, numbers[i], name);
      }
      if (numbers[i] >= 0 && cpm != null) {
        batch.set(
            Detail.CPM,
            numbers[i],
            cpm.isEmpty() ? new byte[0] : Detail.valueOfCpm(DetailCsv.thousandths(cpm)));
      }
    }
    long described = Arrays.stream(numbers).filter(number -> number >= 0).distinct().count();
    idempotency.sumUp(
        new ChangeSummary(ChangeSummary.DETAILS, cover.toList(), described, null, null));
    return idempotency.append(
        BlockParts.of(batch.slices(sharding.groups())),
        idempotency.request(new ChangeRequest.Describe(known), ChangeRequest.Kind.SETS),
        deadline);
  }

  private static Reply receipt(Saved saved, List<DetailCsv.Row> rows, int[] numbers) {
    List<String> unknown =
        IntStream.range(0, numbers.length)
            .filter(i -> numbers[i] < 0)
            .mapToObj(i -> new String(rows.get(i).segment(), UTF_8))
            .distinct()
            .toList();
    return Idempotency.reply(saved, new DetailReceipt(saved.snapshot(), rows.size(), unknown));
  }
}

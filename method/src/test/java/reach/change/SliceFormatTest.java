package reach.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Refusal;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;

class SliceFormatTest {
  private record Row(Household household, int segment, boolean removes) {}

  private static final Households ONE = new Households(new long[] {5}, new int[] {6});

  @Test
  void everyKindOfRecordKeepsItsBytes() {
    Change[] changes = {
      new Change.Declare(9, new int[] {3}),
      new Change.Pairs(9, ONE, new int[] {0, 2}, new int[] {3, ~4}),
      new Change.Erase(ONE),
      new Change.Commit(9),
      new Change.Abandon(10),
      new Change.Delete(new int[] {7})
    };
    String household = "010500000000000000" + "0106000000";
    byte[] slice = SliceFormat.write(changes);
    assertThat(HexFormat.of().formatHex(slice))
        .isEqualTo(
            "02"
                + "03090103000000"
                + ("0109" + household + "010202000000" + "0203000000fbffffff")
                + ("02" + household)
                + "0409"
                + "050a"
                + "060107000000");
    assertThat(SliceFormat.read(slice)).usingRecursiveComparison().isEqualTo(List.of(changes));
  }

  @Test
  void detailsGoToTheirSegmentsGroupsAndKeepTheirBytes() {
    var batch = new DetailBatch();
    batch.set(Detail.CPM, 4, Detail.valueOfCpm(1_250));
    batch.set(Detail.NAME, 7, new byte[0]);
    batch.set(Detail.NAME, 1, new byte[] {'x'});
    batch.set(Detail.NAME, 1, new byte[] {'E', 'V'});
    byte[][] slices = batch.slices(3);
    assertThat(slices[0]).isEmpty();
    assertThat(slices[2]).isEmpty();
    assertThat(HexFormat.of().formatHex(slices[1]))
        .isEqualTo(
            "02"
                + ("0900" + "020329000000" + "020202000000" + "024556")
                + ("0901" + "010304000000" + "010202000000" + "02e209"));
    assertThat(SliceFormat.write(SliceFormat.read(slices[1]).toArray(Change[]::new)))
        .isEqualTo(slices[1]);
  }

  @Test
  void recordsWithDaysKeepTheirBytes() {
    var segment = RoaringBitmap.bitmapOf(3);
    Change[] changes = {
      new Change.Pairs(0, ONE, new int[] {0, 2}, new int[] {3, ~4}, 20_000),
      new Change.Commit(9, 20_000, segment),
      new Change.Redate(20_000, segment),
      new Change.Expire(20_000, 30, segment, /* recovers= */ false),
      new Change.Expire(20_000, 30, segment)
    };
    String pairs = "0100" + "0105000000000000000106000000" + "010202000000" + "0203000000fbffffff";
    String day = "a09c01";
    String bitmap = "123a3000000100000000000000100000000300";

    byte[] slice = SliceFormat.write(changes);

    assertThat(HexFormat.of().formatHex(slice))
        .isEqualTo(
            "02"
                + ("0a" + day + pairs)
                + ("0b09" + day + bitmap)
                + ("0c" + day + bitmap)
                + ("0d" + day + "1e" + bitmap)
                + ("0e" + day + "1e" + bitmap));
    assertThat(SliceFormat.write(SliceFormat.read(slice).toArray(Change[]::new))).isEqualTo(slice);
  }

  @Test
  void aSweepOfAnArcKeepsItsBytes() {
    var sweep = new Change.Expire(20_000, 30, RoaringBitmap.bitmapOf(3)).within(new Arc(5, 6));
    String arc = "0500000000000000" + "0600000000000000";

    byte[] slice = SliceFormat.write(sweep);

    assertThat(HexFormat.of().formatHex(slice))
        .isEqualTo("020f" + arc + "a09c011e" + "123a3000000100000000000000100000000300");
    assertThat(SliceFormat.read(slice)).containsExactly(sweep);
  }

  @Test
  void aRunOfOneSegmentKeepsItsBytes() {
    var households = new Households(new long[] {5, 6}, new int[] {7, 8});
    var pairs = new Change.Pairs(9, households, new int[] {0, 2, 4}, new int[] {3, 3, 3, 3});
    String start = "02" + "0709" + "0205000000000000000600000000000000" + "020700000008000000";
    String counts = "02020a000000";
    byte[] slice = SliceFormat.write(pairs);
    assertThat(HexFormat.of().formatHex(slice))
        .isEqualTo(start + counts + "010304000000" + "0103000000");
    assertThat(SliceFormat.read(slice)).usingRecursiveComparison().isEqualTo(List.of(pairs));

    byte[] tooLong = HexFormat.of().parseHex(start + counts + "010305000000" + "0103000000");
    assertThatThrownBy(() -> SliceFormat.read(tooLong)).hasMessageContaining("do not add up");
  }

  @Test
  void rowsThatComeSegmentBySegmentTakeLittleMoreThanTheirHouseholds() {
    var random = new Random(2);
    var sent = new ArrayList<Row>();
    var batch = new PairBatch();
    for (int segment = 0; segment < 200; segment++) {
      boolean removes = random.nextBoolean();
      for (int left = random.nextInt(100); left > 0; left--) {
        var household = Household.of("h" + random.nextInt(500));
        sent.add(new Row(household, segment, removes));
        if (removes) {
          batch.remove(household, segment);
        } else {
          batch.add(household, segment);
        }
      }
    }
    byte[] slice = batch.slices(new Sharding(1, 1))[0];
    assertThat(rows(slice)).isEqualTo(sent);
    assertThat(slice.length).isLessThan(sent.size() * 25 / 2);
  }

  @Test
  void slicesOfTheFirstVersionAreAdds() {
    byte[] slice =
        HexFormat.of().parseHex("01" + "050000000000000006000000" + "020300000004000000");
    var household = new Household(5, 6);
    assertThat(rows(slice))
        .containsExactly(new Row(household, 3, false), new Row(household, 4, false));
  }

  @Test
  void newerVersionsAndUnknownRecordsAreRefused() {
    assertThatThrownBy(() -> SliceFormat.read(new byte[] {3})).hasMessageContaining("version 3");
    assertThatThrownBy(() -> SliceFormat.read(new byte[] {2, 99})).isInstanceOf(Refusal.class);
  }

  @Test
  void joinedBatchesGiveEachGroupItsRowsInOrder() {
    var random = new Random(1);
    var sharding = new Sharding(12, 5);
    var sent = new ArrayList<Row>();
    var batches = new ArrayList<byte[][]>();
    for (int size : new int[] {0, 1, 500, 3, 2000}) {
      var batch = new PairBatch();
      for (int i = 0; i < size; i++) {
        var row =
            new Row(Household.of("h" + random.nextInt(9)), random.nextInt(4), random.nextBoolean());
        sent.add(row);
        if (row.removes()) {
          batch.remove(row.household(), row.segment() + 100);
        } else {
          batch.add(row.household(), row.segment() + 100);
        }
      }
      batch.renumber(0, segment -> segment - 100);
      batches.add(batch.slices(sharding));
    }
    for (int each = 0; each < sharding.groups(); each++) {
      int group = each;
      assertThat(rows(SliceFormat.join(batches.stream().map(slices -> slices[group]).toList())))
          .isEqualTo(
              sent.stream()
                  .filter(row -> sharding.groupOf(row.household().placement()) == group)
                  .toList());
    }
  }

  private static List<Row> rows(byte[] slice) {
    var rows = new ArrayList<Row>();
    for (Change change : SliceFormat.read(slice)) {
      var pairs = (Change.Pairs) change;
      Households households = pairs.households();
      for (int i = 0; i < households.size(); i++) {
        var household = new Household(households.positions()[i], households.placements()[i]);
        for (int entry = pairs.starts()[i]; entry < pairs.starts()[i + 1]; entry++) {
          rows.add(new Row(household, pairs.segment(entry), pairs.removes(entry)));
        }
      }
    }
    return rows;
  }
}

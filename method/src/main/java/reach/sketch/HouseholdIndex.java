package reach.sketch;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/// Numbers households from 0 as they are first added. For one thread.
public final class HouseholdIndex {
  /// The most memory that a household takes here, just after the arrays have grown.
  public static final int BYTES_EACH = 40;

  private static final int FIRST_CAPACITY = 1 << 10;

  private long[] positions = new long[FIRST_CAPACITY];
  private int[] placements = new int[FIRST_CAPACITY];

  /// An open-addressed table of numbers plus one, at most half full. It is brought up to date only
  /// for a search, and many indexes are never searched.
  private int[] slots = new int[2];

  private int hashed;
  private int size;

  public int size() {
    return size;
  }

  public long position(int number) {
    return positions[number];
  }

  public Households households(int[] numbers) {
    return new Households(positions, placements).select(numbers);
  }

  /// The number of a list's household, or -1.
  public int find(Households list, int place) {
    hashAll();
    return slots[slotOf(list.positions()[place], list.placements()[place])] - 1;
  }

  /// The numbers plus one of a list's households, and 0 for unknown ones.
  public int[] findAll(Households list) {
    int[] numbers = new int[list.size()];
    if (size == 0) {
      return numbers;
    }
    hashAll();
    long[] wanted = list.positions();
    int[] wantedPlacements = list.placements();
    // This loop has no branch, so its cache misses overlap. Few households need a second probe.
    for (int place = 0; place < numbers.length; place++) {
      numbers[place] = slots[home(wanted[place], wantedPlacements[place])];
    }
    for (int place = 0; place < numbers.length; place++) {
      int held = numbers[place] - 1;
      if (held >= 0
          && (positions[held] != wanted[place] || placements[held] != wantedPlacements[place])) {
        numbers[place] = slots[slotOf(wanted[place], wantedPlacements[place])];
      }
    }
    return numbers;
  }

  /// The number of a list's household, which gets the next one if it is new.
  public int add(Households list, int place) {
    int number = find(list, place);
    return number >= 0 ? number : addNew(list, place);
  }

  /// Gives the next number to a list's household that has none.
  public int addNew(Households list, int place) {
    if (size == positions.length) {
      positions = Arrays.copyOf(positions, 2 * size);
      placements = Arrays.copyOf(placements, 2 * size);
    }
    positions[size] = list.positions()[place];
    placements[size] = list.placements()[place];
    return size++;
  }

  private int home(long position, int placement) {
    return (int) HashCommon.mix(position + placement) & (slots.length - 1);
  }

  /// The household's slot, or the empty one where it belongs.
  private int slotOf(long position, int placement) {
    int slot = home(position, placement);
    for (int held; (held = slots[slot] - 1) >= 0; slot = (slot + 1) & (slots.length - 1)) {
      if (positions[held] == position && placements[held] == placement) {
        break;
      }
    }
    return slot;
  }

  private void hashAll() {
    if (2 * size > slots.length) {
      slots = new int[2 * positions.length];
      hashed = 0;
    }
    for (; hashed < size; hashed++) {
      int slot = home(positions[hashed], placements[hashed]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = hashed + 1;
    }
  }
}

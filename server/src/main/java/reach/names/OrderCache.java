package reach.names;

import java.util.Optional;

/// Remembers the orders of chunks, by their [NameText#digest]. It may forget any.
interface OrderCache {
  OrderCache NONE =
      new OrderCache() {
        @Override
        public Optional<char[]> find(int chunk, long digest) {
          return Optional.empty();
        }

        @Override
        public void keep(int chunk, long digest, char[] order) {}
      };

  Optional<char[]> find(int chunk, long digest);

  void keep(int chunk, long digest, char[] order);
}

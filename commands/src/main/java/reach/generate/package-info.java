/// Synthetic segments and households. Everything here is a pure function of a seed, so any part can
/// be made again on any machine. Objects are immutable and may be shared between threads, except
/// [reach.generate.random.Dice] and [reach.generate.CsvBuffer].
@NullMarked
package reach.generate;

import org.jspecify.annotations.NullMarked;

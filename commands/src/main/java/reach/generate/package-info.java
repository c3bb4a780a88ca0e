/// Synthetic segments and households. Everything here is a pure function of a seed, so any part can
/// be made again on any machine. Objects are immutable and may be shared between threads, except
/// [reach.generate.random.Dice] and [reach.generate.CsvBuffer].
///
/// ## The data
///
/// The catalog imitates a data marketplace:
///
/// - **Providers.** 25 providers sell 40 categories. Each audience is sold as eight segments by
///   four providers, as near-copies and nested cuts. A quarter of the audiences are regional. In
///   `like` and `crowd` no segment follows a taste or a place, and a quarter are near-copies.
/// - **Targets.** There are nested places, from 4 regions to 10,000 zip codes, and ages, incomes,
///   purchases and customer lists.
/// - **Extremes.** 24 mass audiences hold up to a third of all households each. There are also up
///   to 28,000 small local segments, and 8,000 of nearly equal size.
/// - **Bands** are disjoint segments, such as the deciles of a score, which several providers cut
///   in slightly different places. They hold a twentieth to a fifth of the pairs. `--no-bands`
///   leaves them out, and `./reach generate` writes bands only with `--bands`.
///
/// A household's activity has a Pareto tail, and it favours three categories. Every shape has 300
/// *giant* households, which hold about 4% of the pairs.
///
/// ### Order
///
/// By default the load comes segment by segment, and live batches hold single pairs from
/// everywhere. `--order household`, `segment` or `scattered` sets both. The load holds the same
/// pairs in every order.
///
/// In four live rows of five, a loaded household joins a loaded audience. A tenth of the rows are
/// new households, and a tenth fill new segments. About one live row in eleven then becomes a
/// removal. Each household only gains or only loses pairs, so a snapshot does not depend on the
/// order of its batches, and the check stays exact.
///
/// Any batch can be made alone, on any machine, in a heap of 512 MB.
///
/// A data set has at most one segment for every 25 pairs, down to a thirty-second of the full
/// number, and at most 20B pairs. `classic-wide` and `classic-deep` are easier in every way, and
/// serve only to compare with the figures of 0.3.0.
@NullMarked
package reach.generate;

import org.jspecify.annotations.NullMarked;

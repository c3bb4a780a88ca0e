/// The questions that planners ask in the benchmark. Each is a pure function of the data set and
/// its number, so a history need only record the number. Safe to share between threads.
///
/// ## The standard mix
///
/// | class | in 100 questions | what it asks |
/// |---|---|---|
/// | `all` | 6 | The pool is every segment. |
/// | `no-giants` | 8 | The pool leaves out mass audiences, customer lists, places and demographics. |
/// | `broad-prefix` | 10 | The pool is 1 to 5 providers. |
/// | `narrow-prefix` | 8 | The pool is one category from 1 to 8 providers. |
/// | `list` | 8 | The pool is up to 8,000 listed segments. |
/// | `include` | 6 | As `no-giants`, after up to 30 included segments. |
/// | `near-equal` | 6 | The pool is segments of nearly one size. |
/// | `target-30%`, `target-3%`, `target-0.3%`, `target-0.01%` | 8, 8, 6, 4 | The target is about that share of the households: a region, states, cities or a zip code, some with further conditions. |
/// | `on-top` | 8 | A mass audience and 19 other segments are already bought. |
/// | `short-rows` | 6 | The target is the 3% of households that are in only about eight segments. |
/// | `places-5000`, `places-500`, `places-50` | 2, 3, 3 | The target is up to that many zip codes, less a purchase and some ages and incomes. |
///
/// Three in ten targeted questions choose from 3 to 8 providers, and the rest from nearly all
/// segments. About four in ten pools offer bands. The others bar them, as bands would win every
/// pick.
@NullMarked
package reach.bench.workload;

import org.jspecify.annotations.NullMarked;

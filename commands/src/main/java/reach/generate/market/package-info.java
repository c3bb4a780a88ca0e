/// The synthetic market: its kinds of household, and the segments that are on sale.
@NullMarked
package reach.generate.market;

import org.jspecify.annotations.NullMarked;

/// The routes that take rows of pairs or details, and the checks and conversions of those rows.
@NullMarked
package reach.gateway.batch;

import org.jspecify.annotations.NullMarked;

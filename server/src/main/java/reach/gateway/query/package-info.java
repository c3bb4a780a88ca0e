/// The routes that only read: plans, counts and searches.
@NullMarked
package reach.gateway.query;

import org.jspecify.annotations.NullMarked;

/// Errors, deadlines and byte codecs that every other package shares. Depends on none of them.
@NullMarked
package reach.base;

import org.jspecify.annotations.NullMarked;

/// The routes that only remove pairs: deletions, erasures and expiry.
@NullMarked
package reach.gateway.removal;

import org.jspecify.annotations.NullMarked;

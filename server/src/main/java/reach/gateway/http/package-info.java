/// What every route shares: tokens, queues, deadlines, and the bytes to and from the client.
@NullMarked
package reach.gateway.http;

import org.jspecify.annotations.NullMarked;

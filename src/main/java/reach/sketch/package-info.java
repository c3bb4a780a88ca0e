/// Hash-sampled, degree-capped sketches, and greedy over them. Free of I/O; every value is
/// immutable.
@NullMarked
package reach.sketch;

import org.jspecify.annotations.NullMarked;

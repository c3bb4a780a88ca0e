/// The catalog's state: block order, placement, sketch specs and tokens, as a pure function of its
/// records.
@NullMarked
package reach.manifest;

import org.jspecify.annotations.NullMarked;

/// Rules that only the logs and checkpoints of earlier releases need.
@NullMarked
package reach.manifest.legacy;

import org.jspecify.annotations.NullMarked;

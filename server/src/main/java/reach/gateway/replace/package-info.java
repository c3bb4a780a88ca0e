/// The routes that replace whole segments: loads and reverts.
@NullMarked
package reach.gateway.replace;

import org.jspecify.annotations.NullMarked;

/// Seeded draws and shuffles, which are the same on every machine and JDK.
@NullMarked
package reach.generate.random;

import org.jspecify.annotations.NullMarked;

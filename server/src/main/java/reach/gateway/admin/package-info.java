/// The routes for settings, tokens, feeds and backups.
@NullMarked
package reach.gateway.admin;

import org.jspecify.annotations.NullMarked;

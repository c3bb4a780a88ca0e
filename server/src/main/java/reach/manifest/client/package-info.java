/// The manifest as any node uses it, through a [ManifestClient], which is safe to share.
@NullMarked
package reach.manifest.client;

import org.jspecify.annotations.NullMarked;

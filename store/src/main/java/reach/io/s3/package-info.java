/// Clients of S3, and its objects as files that can be read. It uses the keys and the endpoint that
/// it is given, and never looks for others on this machine or its network.
///
/// An object is read only in the version that was first seen. All is thread-safe but the channels.
@NullMarked
package reach.io.s3;

import org.jspecify.annotations.NullMarked;

/// Finds and orders the inputs that the user's paths name, and holds a folder to its own manifests.
///
/// It knows the manifests of Redshift and Athena, parts such as `pairs-00001-of-00004.csv`,
/// `_temporary`, and Databricks' `_started_` and `_committed_` files. Some writers do not escape a
/// partition's `/`, so a folder below one is refused unless it is a date or clearly another
/// partition. A folder of changes is taken only if its paths differ just in a time that starts with
/// its year, and in one counter.
@NullMarked
package reach.load.folder;

import org.jspecify.annotations.NullMarked;

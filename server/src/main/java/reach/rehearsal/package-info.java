/// Runs a new process's planner and store on made-up pairs, so that the JVM has compiled them when
/// the first questions come. Nothing here touches the cluster's data or decides an answer.
@NullMarked
package reach.rehearsal;

import org.jspecify.annotations.NullMarked;

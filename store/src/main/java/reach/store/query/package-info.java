/// Answers to a solver's questions, from any store's [reach.store.SnapshotReader].
///
/// A question finds its audience's households as a bitmap, and then reads their pairs by list or by
/// row, whichever costs less. The choice changes no answer. It holds a few bits or bytes for each
/// household on its arc, a few batches of pairs, and no more of a sketch than it may send. All but
/// the batches are first reserved in the node's `QueryMemory`.
///
/// Only [reach.store.query.Answers], that memory and the cache of clauses are shared between
/// threads.
///
/// A group with more rows than the request allows sends only the degrees of some, and the solver
/// then fetches those in pages of known size.
@NullMarked
package reach.store.query;

import org.jspecify.annotations.NullMarked;

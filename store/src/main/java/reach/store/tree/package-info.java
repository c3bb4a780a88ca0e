/// Log-structured merge trees that are partitioned by key range, and the policy that merges them.
///
/// A partition keeps its runs in order of age, and only neighbours merge. So the records of a pair
/// alternate between adding and removing, and any other sequence is damage. Trees are immutable.
///
/// | when | merge |
/// |---|---|
/// | a partition has over five runs | from the run that is smallest against all the newer ones together |
/// | a partition has over 256M records | all its runs, into several partitions |
/// | dead records pass an eighth of the live ones | all the runs of the most changed partition |
/// | the lists' third and later runs outgrow the Bloom filters | from the second run, in the partition that gains most |
///
/// A merge reserves room for its output first: at most 0.7 GB, or about 4% of a disk under 16 GB.
/// Each store varies its memtables' size at random, so that a group's replicas merge at different
/// times.
@NullMarked
package reach.store.tree;

import org.jspecify.annotations.NullMarked;

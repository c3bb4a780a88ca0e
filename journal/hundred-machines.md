# The one-loop planner on separate machines

## The questions

On one machine every node shares 32 cores, a loopback network and one page cache. So those runs leave two questions.

1. **Do separate one-core nodes keep the speed, also through faults and power cuts?** A node there cannot borrow a core for its compiler, its collector or a burst of queries, and each round waits for the slowest group.
   Only a power cut on a machine of its own tests that acknowledged changes were synced. The test is 100 machines with 2B pairs, which is the smallest cluster that takes 2M changes a second on one core a node. Release 0.5.0 ran on the same number.
2. **Do replicas that outgrow memory keep the 30 s, from the end of the load and after a restart of all?** A control group on one machine limits the memory, but other work shares its cores and its disk.
   The test is one group of three replicas with 800M pairs and 83,000 changes a second, with the fewest other nodes that serve it.

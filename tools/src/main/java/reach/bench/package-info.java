/// The `bench` commands. They reach a cluster only through its public HTTP interface, so they can
/// drive any version of it. Each command runs on the calling thread.
///
/// ## Runs
///
/// Each load or plan phase writes one file into `--history`, with every wait, batch and answer, and
/// the picks of up to 4,000 answers. A later run goes on with new questions and batches. A check
/// needs every file, so it is refused once a plan phase has been killed, and fails after the `bulk`
/// step of `scripts/measure`, whose pairs it does not know.
///
/// Planners and producers repeat a refused call for two minutes. Every answer's form and snapshot
/// are checked as it arrives, and at the end 32 questions are asked again at their first snapshots,
/// at two gateways each. In the check, a promise is broken by a quality under 95%, a
/// `quality_floor` above the quality, a reach more than 2% off or wrongly called exact, or too few
/// picks. An answer that fails is judged again with the batches whose replies were lost. A budget's
/// yardstick takes several seconds an answer on 40M pairs.
///
/// On several machines, give each its `--part i/n`, and let all finish one phase before any starts
/// the next. `bench waits` pools the files of phases that ran at the same time, and `bench check`
/// judges all machines' folders.
///
/// ## Figures
///
/// | figure | method |
/// |---|---|
/// | ack | From when a batch was due to its acknowledgement, so falling behind the schedule counts. |
/// | rounds, households, pairs, scanned, bytes | From each answer's `sketch`. Rounds are median and p99; the rest are means, and bytes also p99. |
/// | CPU a plan | The CPU time of all processes in `cluster.json` during the window, over its plans. "Without ingest" subtracts the rate measured for ingest alone; a backlog left by the window inflates that rate, so both are printed. |
/// | memory | Each node's peak resident size from `/proc`, and the peak of its anonymous part, sampled every second. |
/// | disk | All bytes in all nodes' data folders at the end, over three times the acknowledged rows, and by top folder. |
///
/// CPU, memory and disk need `--dir`. "At a glance" splits the waits by the gateways' stages, where
/// `rest` is HTTP, admission and retries. It splits the cores by kind of thread too: `generator` is
/// the benchmark itself, `calls` handle requests and replies, and `solver` threads also parse
/// batches.
@NullMarked
package reach.bench;

import org.jspecify.annotations.NullMarked;

# The benchmark's data, questions and checker

## The problem

On easy data every method looks good. With independent segments, or a few that cover everyone, buying the 300 largest
is nearly as good as greedy, and a solver that ignored overlap would pass. The data also has to be made again, exactly,
on another machine, because two billion pairs cannot be shipped along with the answers.

## The data

A household's segments are a function of the seed and its number, so any range can be made anywhere. I kept the segment
names the same at every size and varied only the households. A small data set is then a sample of a large one, and
growth from 250M to 2B pairs compares like with like.

Overlap comes from families: one audience sold as eight near-copies and nested cuts. Four stay with one provider. With
copies only across providers, a one-provider pool would have had no overlap in it.

My first version gave every household an address. The unconstrained question then ended after nine picks at 100%
coverage, with the largest segments scoring 100%: the eight regions are a partition. Now 70% have an address, and the
giants all lie within the same 55% of households. That question takes 300 picks, and covers 92% of wide data and 99% of
deep. Targeted questions bar places for the same reason.

My guess at the activity constants gave 72 and 3,889 segments a household. Calibrated, 200M pairs measure 66.6 and
3,330. One core writes 20M to 25M pairs a second as CSV, and 18M to 21M as live batches.

Median score of the largest segments against greedy, at 2B pairs:

| class | wide | deep | class | wide | deep |
|---|---|---|---|---|---|
| all | 96% | 95% | target-30% | 76% | 79% |
| no-giants | 58% | 69% | target-3% | 85% | 77% |
| broad-prefix | 86% | 90% | target-0.3% | 79% | 77% |
| narrow-prefix | 89% | 83% | target-0.01% | 74% | 75% |
| list | 73% | 77% | on-top | 78% | 73% |
| include | 59% | 69% | near-equal | 64% | 62% |

It was under 95% on 183 of 200 wide questions, and on all 200 deep ones.

Naming a segment that has no pair is an error, and at small sizes most of the 40M have none. Choosing by expected size
would fail now and then. So questions take their segments from real households, which always works.

## The checker

Segment numbers are in ID order, so ties and prefixes need no strings. Exact greedy gave every known reach on three
public set systems (SNAP's Enron and GrQc graphs, and OR-Library's rail507), and a test holds it to a greedy on sets of
strings.

Live pairs carry their batch number, so one index serves every snapshot. The hard case is a batch whose first attempt
was saved and whose reply was lost. The client hides its retries, so any batch is in doubt from its sending to its
acknowledgement. Always judging against that whole range would hide small errors. So an answer is judged on the certain
batches, and doubt is let in only if it fails there.

200 answers on 2B pairs and 170M live ones took 73 s wide and 129 s deep, index included, with a 38 GB heap on 32 shared
cores. Afterwards I made small targets count every candidate in one pass, since lazy greedy counted them all anyway and
in a worse order. I have not timed the check again.

The first run on little data found a wrong answer: included segments came back reordered.
`RoaringBitmap.bitmapOfUnordered` sorts its argument in place by the high 16 bits, so it takes more than 65,536 names to
show.

## The peers

Plain lazy greedy is at its worst on small targets, where a size says nothing of a gain: on 500M wide pairs it took up
to 4.6 s for a 0.01% target and 0.5 s for everyone without giants. Beating that would prove nothing, so the exact peer
also has a version that reads only the target's households, and the faster one counts. That takes 0.12 s on 2B pairs.

The theta peer first spent its time on hash look-ups that miss. A bitmap in front of the set took the 0.01% target from
7.7 s to 1.6 s, and the mix from 614 ms to 315 ms.

Mean core-ms on 2B wide pairs, 100 questions, on a heavily loaded machine:

| class | exact, run 1 | exact, run 2 | theta, run 2 | theta's worst quality | theta's worst error |
|---|---|---|---|---|---|
| all | 2,720 | 3,201 | 82 | 98.6% | 3.6% |
| no-giants | 1,615 | 1,759 | 562 | 99.9% | 0.2% |
| broad-prefix | 201 | 242 | 44 | 99.8% | 0.7% |
| narrow-prefix | 27 | 30 | 11 | 99.3% | 2.2% |
| list | 293 | 305 | 89 | 99.9% | 0.3% |
| include | 1,375 | 1,669 | 526 | 99.9% | 0.2% |
| target-30% | 2,966 | 3,625 | 174 | 88.1% | 52% |
| target-3% | 1,565 | 2,215 | 272 | 84.0% | 70% |
| target-0.3% | 397 | 389 | 665 | 61.9% | 106% |
| target-0.01% | 118 | 127 | 1,624 | 70.5% | 154% |
| on-top | 1,473 | 1,527 | 38 | 94.4% | 13% |
| near-equal | 87 | 137 | 638 | 99.2% | 0.4% |
| the mix | 1,061 | 1,257 | 315 | 61.9% | 154% |

Theta is cheap wherever a giant is picked or targeted, because the giant's low threshold discards most of every other
sketch. That is also why it is wrong there.

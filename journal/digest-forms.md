# One form for each length of digest

## The problem

One digest in hexadecimal and in Base64 had two fingerprints. Release 0.8.0 [looked samples up](bugs/base64-digests-count-twice.md) and refused a batch that had a twin. Four tests showed what samples cannot do: two gateways, two teams, a revert, and a batch that removes one form and adds the other.

## The design

The catalog has a form for each of four lengths, and the gateway converts before it hashes, as it [folds case](digests.md). A commit says by which setting each form was hashed (`FormUse`), and the catalog refuses it if the present one would give other rows. So a gateway may keep old settings.
Three rules keep stored data's meaning, whatever an operator states:

- An erasure covers every form. No later setting can undo it, so it needs no check at its commit or in a restore.
- Older erasures have one form. Where any may exist, a row that is converted is looked up as written, as after a change of case. Rows in the stored form never wait.
- A removal also goes out in each earlier form.

## What an older cluster knows

0.8.0 lists the hexadecimal lengths, and has one mark for all padded Base64. The mark has no length or alphabet, and is not set for unpadded Base64 or below level 8. Erasures note no form.
At first only an empty cluster vouched for itself, in the belief that no checkpoint says whether a cluster was ever at level 7. One does: a founding names the first spec and the level together, so a first spec with solver 8 means level 8 from the start. Such a cluster takes `hex` at its upgrade, if it has no mark, erasure or loss.
The first spec is dropped one pin period after the next begins, and a checkpoint at level 8 has no room to remember it. `upgrade` then asks for the form.

## Options

Only the chosen design was built. The others were decided on what they would do wrong.

| option | outcome |
|---|---|
| The first batch sets the form | Dropped. A fixed `hex` has no race, and no user can see the difference. |
| Take every upgraded cluster with no mark for `hex` | Dropped. A monthly Base64 feed from 0.7.0 would count twice, which it did not before. |
| Refuse a new form until one is stated, and delete the samples | Dropped. It stops sound feeds such as UID2, and protects no cluster that has both forms already. |
| Delete only the samples of batches in flight | Dropped. A cluster at level 8, or with no form stated, would be worse off than on 0.8.0. All the samples stay for `unknown` alone, and can go once an upgrade demands a form. |
| Erase only the stored form | Dropped. It needs a check at the commit, a second list of earlier forms, and a merge in restores. Erasing all costs up to six fingerprints a digest in place of two: with 10M of 900M households erased, about 4% more households. It also removed the look-up of twins from `erase`. |
| Refuse verbatim batches in another form, as for case | Dropped. It would stop verbatim UID2 feeds on new clusters, and converting merges only equal bytes. |
| Never convert unpadded Base64 | Dropped for new clusters. Converting a look-alike is harmless if it is always converted. |
| Always convert it | Dropped for older data. A quarter of all 27-character random IDs pass for it, and would part from their pairs. |
| Count Base64 as a length of hash | Dropped. It would refuse UID2 beside MD5. |

## Cost

`IngestBenchmark 10000 10`, with no third argument, `lower` and `base64`, takes rows from CSV to slices on one thread. These are millions of rows a second, the median of the last three passes of each alternating run. The machine was busy with other work.

| households | before | after | bytes allocated a row, before and after |
|---|---|---|---|
| ordinary | 4.45, 4.22, 4.47 | 4.43, 4.13, 4.31 | 84, 84 |
| hexadecimal | 2.49, 2.42, 2.74 | 2.36, 2.80, 2.39 | 108, 85 |
| Base64, one run | 0.25 | 1.40 | 349, 97 |

The first two rows differ by less than the passes of one run do. Base64 was slow because a regular expression ran on every row. Converting allocates nothing (`convertingAllocatesNothingForARow`).
A table of digits in place of `HexFormat` then took Base64 from about 0.6 of hexadecimal's rate to 0.73, in single runs.

## Two salts, or two hashes of one length

This is a limit of any system that gets only digests. A good hash's output cannot be told from random bytes without its input. So a second feed of the same people under another salt has the same distribution as a feed of other people under the first, and any rule that refuses one refuses the other.
Only outside knowledge helps, such as a test ID that each producer hashes, and a producer can get that wrong in the same way. The test that expected a refusal is gone.

# Stray lines: telling a note from an ID by its shape

## The problem

The loader listed the suspicious lines that it knew, and loaded all others. Each new export found a hole. In 0.6.0, pandas's header `0`, Athena's `_col0`, a comment, a closing note and the
`...(41)` of a cut list all became IDs. A row above the header could pass for a title, `Autos, Luxury` became two segments, and a cut list to erase could take out a bystander.

Refusing too much is a fault as well. The only way to load a segment called `NA` was `--verbatim-ids`, which also let `\N` in as a household. `grade_letter` was refused for containing "delet".

## The rule

Accept what has one reading. Refuse what has two, and name an option that allows only that thing.

| case | before | now |
|---|---|---|
| A line above the header | Six tests of likeness to other rows | It is skipped only if it cannot be a row. |
| A line among IDs | A list of column names | It is refused if its shape is rare in the first rows. `--mixed-ids` takes it. |
| `a, b` outside brackets | Split, unless another row objected | Refused without `--list-separator`. |
| An unended list that takes data out | Refused if its last ID seemed short | Refused unless all its IDs have one length. [The first fix](bugs/cut-list-takes-out-a-bystander.md) undid a stricter rule to spare whole lists, but an erasure is for good. |
| A segment such as `NA` | Every rule waived | `--allow-segment NA`. A switch for all segments was simpler, but would let `NULL` in beside it. |

## What a shape is

These were weighed on paper, and only the last was built.

1. **More names and patterns.** That is what had failed.
2. **The exact form of the IDs,** such as 64 hexadecimal digits. It refuses numbers beside a few codes, UUIDs beside digests, and a second provider after the first rows.
3. **A line that stands alone,** judged by the next one. A stream would have to hold a row back for as long as its writer is silent.
4. **Five rough shapes:** code, word, label, phrase and comment. Nearly every ID has a digit or an `@`, and nearly no note lacks a space, a mark or the look of a word. All codes are one shape, so kinds of ID can mix.

Pairs need more to be refused, since their width already stops most notes: the segment must be new and have no path.

## Trials

The first set was 160 small files, modelled on what pandas, Athena, Hive, psql, SQL*Plus, sqlcmd, Excel and people write, over digests, numbers, codes and e-mail addresses. 120 had a stray line, and 40 were meant to load.
The rules were then changed to fit that set, so the last row is no estimate for other files.

| rules | loaded a stray line | refused a file that was meant to load |
|---|---|---|
| 0.6.0 | 84 | 0 |
| first form | 34 | 11 |
| with signs as in `_col0`, a second `0`, long notes, and rows put out of use | 10 | 6 |

The ten are three words in a row, a trailer such as `TRL0000006` below other codes, and `0,1` in joined pairs. Each is a valid ID. Four of the six have a title of one word above a single column, which could be a household.

The second set was random lists of 22 kinds of ID, with 3 to 6,000 rows, as a bare list, under a header, and as pairs. It found what the first could not:

| refused wrongly | worst share of lists | after | the change |
|---|---|---|---|
| UUIDs, a fifth with `idfa:` before them | 69% | 0 | A digest after a name is no label. |
| Base-36 numbers of 12 or 13 characters, with no header | 33% | 0 | A long first line may differ by one character. |
| Numbers of all sizes, one equal to its row's | 5% | 3% | A count must be two characters shorter than the IDs. |

Two kinds are still refused often, since each has two readings. One is a bare list of user names whose first has no digit, as before. The other is a short list of numbers with one or two IDs of letters alone. The other 16 kinds were refused in at most 3% of lists of up to eight lines, and never in longer ones.

A third set had 56 kinds of ID, with 3 to 200,000 rows, and was written apart from the rules. Of 1,176 correct files, 34 that 0.6.0 loads were refused. Most of the large ones had random IDs of several lengths.

| refused wrongly | the change |
|---|---|
| A token such as `xXVOCxN1874XZepWvdHlOw` or `_BTrz3IIJxME0gYRD5Gn9qJZje`, as a header or a label | No name changes more than five times from a small letter to a capital, or between a letter and a digit. |
| A cookie that starts with `--`, among cookies of 20 to 28 characters | Random codes may differ in length if all are long. |
| `db48dc26` above unpadded hexadecimal numbers, and `zoe_xie85` above user names | A code within the lengths of random ones is a header only if it is numbered 0 or 1, as a first column is. |
| `pets,bob` below `news,h4` | Among codes that short, a word beside a segment with no path is a household. `audience,subscriber` then loads too. |

On a new draw, with up to 30,000 rows, 15 were refused. Each has one or two IDs of another shape, such as `crm:41` among UUIDs, or is a bare list of up to 12 lines.

## Trailers among codes

`TRL0000006` is a code, and kinds of code may mix, so its shape says nothing. Its number does: it is the count of rows, which was already refused when it stood alone.

| option, weighed on paper | verdict |
|---|---|
| Judge the last line as the first is judged | No. It refuses `A17` below numbers, and a word before a long number passes there anyway. |
| A list of labels, such as `TRL` and `EOF` | No. Lists of names are what had failed. |
| Any line that ends in the count of rows above it | No. Among 10,000 random IDs such as `KQZ4821`, about three do (calculated). |
| The last line, if it ends in that count and its label is new | **Chosen.** A stream holds back only such a row, until the next comes. |

A number of three or more digits may also count the header and the trailer. A trailer that counts nothing is a valid ID of another source, and stays a limit.

A list of labels was later added for `TRL999`, and then caught every trailer in the tests by itself. Keeping only that list was tried, and let `X0006`, `CNT0006` and `T0012345` load as households. So either a label or the count marks a trailer.

## Cost

Seconds of CPU for `./reach load --check`, run alternately on three cores of a busy machine:

| file | 0.6.0 | now |
|---|---|---|
| 15M pairs with segments such as `s7162` | 5.8, 6.1, 7.0, 7.6 | 5.8, 6.0, 6.8, 6.9 |
| 8M digests of one segment | 4.4, 4.6, 4.9, 5.5 | 4.2, 4.9, 5.1, 5.2 |
| 2M lists of eight segments | 5.3, 5.8, 6.2, 6.5 | 5.2, 5.9, 6.1, 6.2 |

The first form was 10% to 25% slower on the first two. Runs differ by more than most changes do, so these shares come from profiles:

- `EnumMap.getOrDefault` on each row took 7%. It is a field now.
- Looking at each pair's household took 6%. A segment that is numbered like the one before now skips that.
- Checking one segment again for each of its rows took 7% of the digests' time. The last one is remembered.

Two tries to speed up the check for invalid UTF-8 failed. Skipping it for IDs with one byte a character let half a surrogate pair in, which a test caught. Decoding the bytes again and comparing was no faster.

## Wrong guess

We expected the code to shrink by hundreds of lines. The rule on titles took out about 130, but with the shapes these classes grew by about 320. The signs that the parts of one export give each other (`ListSigns`) were to go too.
They stay, because without them `Autos,Luxury` would be split in a part whose neighbours use `|`, which 0.6.0 refuses.

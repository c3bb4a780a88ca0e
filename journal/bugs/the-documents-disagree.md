# The documents disagreed, and a cut dropped steps that still held

**Found by** an independent list of every promise in the manual, and by a test that followed the manual for a week's work. The list had 19 pairs of statements that disagreed. The test could not undo a change once its pin had expired, met a port in use, and left tokens that anyone could read.

**Cause.** The same fact was stated on several pages, in `openapi.json` and in help texts, and a change mended only some. 0.9.0 also shortened the manual, and some sentences that went were steps and not repeats.

**Fix.** Each pair was checked against the code.

| kind | examples | done |
|---|---|---|
| A text left out an exception that another gave. | `exact` over a budget, verbatim digests, a token's key, a founding deputy | It now gives or links the exception. |
| A text was wrong. | `degree_cap` in the help and `openapi.json`; what each role may read | It now says what the code does. |
| The product falls short of a promise. | A silent failure domain's data is copied up to ten times later. | The promise stays as it was. |
| A step or a promise was dropped. | Raising the pin period before a revert, `umask`, the founding token's replacement | It is back. |

The example of a restore now gives `--port`.

**Left.** Some of the dropped promises about the internals of repair and the page are still stated nowhere in the manual.

**Cost.** None at run time.

**Tests.** No test compares the meaning of two sentences. The gateway's tests check its answers against `openapi.json`, and `LauncherIT` checks every link.

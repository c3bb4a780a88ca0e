# The page misled about saved plans and estimates

Each has a test in `PageIT`.

| how it showed | cause | fix |
|---|---|---|
| An opened plan had one estimate in its headline and another in its comparison. | The comparison counted again, on the newest data. | It uses the shown snapshot and the headline's estimate. If it needs newer data, the row says so. |
| A plan whose target had lost a segment could not be opened or compared, and the other file got the blame. | The target was sent as it was saved. | A lost segment counts as empty, and is named. `count --plan` does the same. |
| "Count exactly" changed the picks after signing in with another token. | It asked the form's question, which the new token narrows or widens. | It asks the answer's own question. A narrower token gets a notice. |
| "Against the largest" showed the whole reach as a gain. | The largest segment did not fit the budget, so the rival reached 0. | It says "No comparison". |
| On a phone the answer was off the screen. | Only its title was scrolled in, at the bottom. | The answer goes to the top. |
| Estimated headlines had no ≈. | Only the table had the mark. | Reach, cost, share and gain have it. |

# Whole rows were taken for households

**Found by** an independent test of the loader.

**How it showed.** Under a title, a comment or a one-word header, `h1;2027-01-07` and `h1;` were taken for IDs. `erase` said that it had erased 402 households, and had erased nobody.

**Cause.** The delimiter was chosen from the first line alone.

**Fix.** A file of one column is checked against its rows. A delimiter that only ends them is used, and otherwise the file is refused. Under a header, `auth0|17` stays an ID, since such IDs exist. A title or comment above IDs with no header is refused like an unknown header.

**Cost.** IDs that mostly hold `;` need `--delimiter ,`.

**Test.** `AmbiguousNamesTest`.

**Failed try.** An independent test of the fix found that one empty date, or dates as plain numbers, let every `h1|…` pass. The rule now asks what is before the `|`: a provider is one of a few names, and households are many.
A later test listed each household twice, and "a few" was half of the rows. It is now at most 20, and half of the distinct values after the `|`. A day such as `20270105` is a date too.

# `describe` kept the quotes of a name that followed a space

**Found by** a check of earlier testers' leads.

**How it showed.** Below `segment,name,cpm`, the row `id, "A b", 2` saved the name with its space and quotes. Release 0.7.0 refused that row for the space before its price.

**Cause.** A quote opens a cell only as its first character, unless the header has spaces too.

**Fix.** In a card or a list, an unquoted cell that is just spaces and one quoted text is read as that text. The parser's own trimming was not used, since it gives another meaning to every cell that starts so, such as ` "Big" TVs`.

**Test.** `RateCardTest.aQuotedCellMayFollowASpace`.
